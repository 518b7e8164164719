/** Answers the lookups of client calls and status pages. */
@NullMarked
package io.qjfs.blocks.query;

import org.jspecify.annotations.NullMarked;
