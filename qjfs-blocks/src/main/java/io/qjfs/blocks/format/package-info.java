/** A block with its replicas, and the bit layouts that store it. */
@NullMarked
package io.qjfs.blocks.format;

import org.jspecify.annotations.NullMarked;
