package io.qjfs.storagesim;

/** A replica that a simulated node holds. */
public record StoredReplica(
    int nodeIndex, long blockId, long generationStamp, long length, ReplicaState state) {}
