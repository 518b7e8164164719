/** Rules for where replicas are placed, which ones count and which ones may be deleted. */
@NullMarked
package io.qjfs.blocks.policy;

import org.jspecify.annotations.NullMarked;
