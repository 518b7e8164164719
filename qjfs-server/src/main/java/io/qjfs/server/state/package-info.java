/** The replicated state (store and retry table), its edit batches and its checkpoints. */
@NullMarked
package io.qjfs.server.state;

import org.jspecify.annotations.NullMarked;
