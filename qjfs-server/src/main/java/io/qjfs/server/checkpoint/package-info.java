/** When checkpoints are loaded, written and copied, and when the journal is purged. */
@NullMarked
package io.qjfs.server.checkpoint;

import org.jspecify.annotations.NullMarked;
