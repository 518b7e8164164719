package io.qjfs.server.pipeline;

import io.qjfs.namespace.ClientMethod;
import io.qjfs.protocol.RpcCall;

/** A call of a supported method, from its arrival until its reply. */
record ClientCall(RpcCall rpc, ClientMethod method, long arrivalNanos) {}
