package io.qjfs.protocol.server;

/** Identifies one attempt of a client's call. The fields are those of {@code RpcCall}. */
record CallIdentity(long clientIdHigh, long clientIdLow, int callId, int retryCount) {}
