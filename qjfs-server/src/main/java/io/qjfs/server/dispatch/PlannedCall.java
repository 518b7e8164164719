package io.qjfs.server.dispatch;

/** A client's change with its outcome, which may be sent only after its batch has committed. */
public record PlannedCall(PendingChange.FromClient request, byte[] outcome) {}
