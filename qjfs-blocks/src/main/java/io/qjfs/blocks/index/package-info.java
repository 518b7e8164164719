/** The map from block IDs to replicas, over all tables. */
@NullMarked
package io.qjfs.blocks.index;

import org.jspecify.annotations.NullMarked;
