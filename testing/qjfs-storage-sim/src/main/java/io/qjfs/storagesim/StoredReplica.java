package io.qjfs.storagesim;

/** A replica that a simulated node holds. */
public record StoredReplica(int nodeIndex, boolean nodeRunning, Replica replica) {}
