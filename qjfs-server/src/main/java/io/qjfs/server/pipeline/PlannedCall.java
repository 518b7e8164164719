package io.qjfs.server.pipeline;

/** A client's change with its outcome, which may be sent only after its batch has committed. */
record PlannedCall(PendingChange.FromClient request, byte[] outcome) {}
