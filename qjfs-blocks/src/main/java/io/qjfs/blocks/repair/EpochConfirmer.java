package io.qjfs.blocks.repair;

import java.util.concurrent.CompletableFuture;

/** Runs the journal's confirm round on behalf of storage node commands. */
@FunctionalInterface
public interface EpochConfirmer {
  /**
   * Completes normally once a majority of journal servers has confirmed the epoch in a round sent
   * after this call, and exceptionally if the server steps down first. Callable from any thread.
   */
  CompletableFuture<?> confirmEpoch();
}
