package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The servers that can store a copy of a local checkpoint. */
public interface CopyTargets {
  String getLocalId();

  /** Returns the IDs of all servers, in the order of preference. */
  List<String> getServerIds();

  /** Completes with whether the server has just confirmed a synced, verified copy. */
  CompletableFuture<Boolean> requestCopy(CheckpointInfo checkpoint, String serverId);
}
