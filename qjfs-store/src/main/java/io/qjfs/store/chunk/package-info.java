/** The chunks of a checkpoint, and the tables that are built from them. */
@NullMarked
package io.qjfs.store.chunk;

import org.jspecify.annotations.NullMarked;
