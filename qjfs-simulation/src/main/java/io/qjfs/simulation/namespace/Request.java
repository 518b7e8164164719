package io.qjfs.simulation.namespace;

import org.apache.hadoop.thirdparty.protobuf.MessageLite;

/** What all attempts of a call have in common. */
record Request(String protocol, String method, MessageLite message, long clientId, int callId) {}
