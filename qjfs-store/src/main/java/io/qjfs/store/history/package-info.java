/** The records that hold the snapshots of directories, and the views that read them. */
@NullMarked
package io.qjfs.store.history;

import org.jspecify.annotations.NullMarked;
