package io.qjfs.server.dispatch;

import io.qjfs.namespace.call.Change;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CallObserver} learns about a change.
 *
 * @param change null if the request was invalid
 * @param result the result of {@link Change#plan}, or null after an error
 * @param handle the result of {@link CallObserver#beginChange}
 */
public record ObservedChange(@Nullable Change change, byte @Nullable [] result, long handle) {
  static final ObservedChange INVALID = new ObservedChange(null, null, CallObserver.NO_HANDLE);

  ObservedChange(PendingChange.FromClient request, byte @Nullable [] result) {
    this(request.change(), result, request.observerHandle());
  }
}
