package io.qjfs.protocol.server;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** The counters behind {@link RpcStatistics}, shared by a server's event loops. */
final class ServerCounters {
  final AtomicInteger openConnections = new AtomicInteger();
  final LongAdder receivedCalls = new LongAdder();
  final LongAdder authenticationFailures = new LongAdder();
  final LongAdder protocolErrors = new LongAdder();
  final LongAdder limitedConnections = new LongAdder();

  RpcStatistics toStatistics() {
    return new RpcStatistics(
        openConnections.get(),
        receivedCalls.sum(),
        authenticationFailures.sum(),
        protocolErrors.sum(),
        limitedConnections.sum());
  }
}
