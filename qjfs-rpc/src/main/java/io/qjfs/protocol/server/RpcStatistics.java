package io.qjfs.protocol.server;

/**
 * Counters of one {@link RpcServer} since its start.
 *
 * @param limitedConnections connections closed because of a limit or timeout in {@link RpcLimits}
 */
public record RpcStatistics(
    int openConnections,
    long receivedCalls,
    long authenticationFailures,
    long protocolErrors,
    long limitedConnections) {}
