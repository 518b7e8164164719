package io.qjfs.server.dispatch;

import io.qjfs.namespace.call.ChangeMethod;
import org.jspecify.annotations.Nullable;

/**
 * A client's change with its outcome, which may be sent only after its batch has committed.
 *
 * @param retryWriter present if the call repeats an earlier one
 */
public record PlannedCall(
    PendingChange.FromClient request,
    byte[] outcome,
    ChangeMethod.@Nullable ReplyWriter retryWriter) {
  ChangeMethod.ReplyWriter getReplyWriter() {
    return retryWriter != null
        ? retryWriter
        : ((ChangeMethod) request.call().method()).replyWriter();
  }
}
