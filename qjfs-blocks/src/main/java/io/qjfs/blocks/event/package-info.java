/** Applies the block events of committed edits to the index. */
@NullMarked
package io.qjfs.blocks.event;

import org.jspecify.annotations.NullMarked;
