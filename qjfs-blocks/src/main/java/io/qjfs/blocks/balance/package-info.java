/** Chooses the blocks that Apache's balancer moves. */
@NullMarked
package io.qjfs.blocks.balance;

import org.jspecify.annotations.NullMarked;
