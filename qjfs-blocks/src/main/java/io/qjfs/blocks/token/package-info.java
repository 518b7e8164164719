/** Block access tokens and their keys. */
@NullMarked
package io.qjfs.blocks.token;

import org.jspecify.annotations.NullMarked;
