package io.qjfs.namespace.call;

import io.qjfs.namespace.request.ChangeDescription;

/**
 * The audit log fields of an effect that no client has requested.
 *
 * @param method the client method with the same effect
 */
public record ServerAction(String method, ChangeDescription description) {}
