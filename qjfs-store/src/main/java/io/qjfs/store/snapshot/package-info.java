/** Writes one version as a checkpoint or a memory image, and builds a version from either. */
@NullMarked
package io.qjfs.store.snapshot;

import org.jspecify.annotations.NullMarked;
