/** Decoding of block reports and encoding of block locations. */
@NullMarked
package io.qjfs.blocks.wire;

import org.jspecify.annotations.NullMarked;
