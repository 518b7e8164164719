package io.qjfs.server.monitor;

import io.qjfs.namespace.ChangeDescription;
import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@link AuditLog#recordCall}, and the size that counts toward the queue's byte
 * limit if it is positive.
 */
record AuditEntry(
    long timeMillis,
    Caller caller,
    String method,
    Supplier<ChangeDescription> description,
    @Nullable RemoteError error,
    int excessBytes) {}
