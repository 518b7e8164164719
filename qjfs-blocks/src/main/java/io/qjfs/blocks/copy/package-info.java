/** Copies the index and the node registrations between namespace servers. */
@NullMarked
package io.qjfs.blocks.copy;

import org.jspecify.annotations.NullMarked;
