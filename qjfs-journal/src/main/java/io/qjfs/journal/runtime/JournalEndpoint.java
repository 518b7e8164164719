package io.qjfs.journal.runtime;

/** A journal server's ID and journal port. {@code host} is resolved at each connect. */
public record JournalEndpoint(String id, String host, int port) {}
