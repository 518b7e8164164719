/** Checkpoint files: container format, repository and transfer. */
@NullMarked
package io.qjfs.checkpoint;

import org.jspecify.annotations.NullMarked;
