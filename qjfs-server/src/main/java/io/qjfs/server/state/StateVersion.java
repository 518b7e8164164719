package io.qjfs.server.state;

/** A txid at the end of a batch, with the digest of the replicated state at that txid. */
public record StateVersion(long txid, long digest) {}
