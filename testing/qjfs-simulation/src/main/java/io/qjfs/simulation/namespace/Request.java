package io.qjfs.simulation.namespace;

import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/** A call, as each of its attempts sends it. */
record Request(
    String protocol,
    String method,
    MessageLite message,
    long clientId,
    int callId,
    boolean permitsStandbyRead) {
  Request(String protocol, String method, MessageLite message, long clientId, int callId) {
    this(protocol, method, message, clientId, callId, false);
  }
}
