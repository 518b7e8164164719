package io.qjfs.server.forwarding;

/** The server to which a standby forwards, and the epoch that it holds. */
record ActiveServer(String serverId, long epoch) {}
