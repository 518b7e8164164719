/** Saves what snapshots need before an edit changes it, and frees it after their deletion. */
@NullMarked
package io.qjfs.store.preservation;

import org.jspecify.annotations.NullMarked;
