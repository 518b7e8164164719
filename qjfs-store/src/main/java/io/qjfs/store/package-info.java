/** Multi-version off-heap namespace tables, edits and digest. */
@NullMarked
package io.qjfs.store;

import org.jspecify.annotations.NullMarked;
