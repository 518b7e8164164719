/** The off-heap memory of tree nodes, and its allocators. */
@NullMarked
package io.qjfs.store.heap;

import org.jspecify.annotations.NullMarked;
