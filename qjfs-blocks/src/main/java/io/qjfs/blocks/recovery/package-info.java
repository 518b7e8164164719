/** Decides the final length of blocks whose writers have failed. */
@NullMarked
package io.qjfs.blocks.recovery;

import org.jspecify.annotations.NullMarked;
