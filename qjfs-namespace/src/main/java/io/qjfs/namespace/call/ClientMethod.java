package io.qjfs.namespace.call;

/** A protocol method. The subtype tells the request pipeline how to execute it. Thread-safe. */
public sealed interface ClientMethod permits ReadMethod, ChangeMethod, AsyncMethod {}
