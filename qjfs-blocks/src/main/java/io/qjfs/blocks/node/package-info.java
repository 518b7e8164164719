/** The storage nodes: registration, liveness and per-node queues. */
@NullMarked
package io.qjfs.blocks.node;

import org.jspecify.annotations.NullMarked;
