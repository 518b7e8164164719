/** Finds unhealthy blocks and issues the commands that repair them. */
@NullMarked
package io.qjfs.blocks.repair;

import org.jspecify.annotations.NullMarked;
