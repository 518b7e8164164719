package io.qjfs.server.dispatch;

import io.qjfs.namespace.call.Change;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CallObserver} learns about a change.
 *
 * @param change null if the request was invalid
 * @param result the result of {@link Change#plan}, or null after an error
 */
public record ObservedChange(@Nullable Change change, byte @Nullable [] result) {}
