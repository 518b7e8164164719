/** Off-heap allocation, queues and locks. */
@NullMarked
package io.qjfs.blocks.memory;

import org.jspecify.annotations.NullMarked;
