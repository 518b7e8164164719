package io.qjfs.bench.driver;

import java.util.function.IntFunction;

/**
 * The clients of a {@link ClientGroup}, each with one connection.
 *
 * @param count number of clients
 * @param users maps a client index to its user name
 * @param pipelined whether operations that are due together share a connection and a socket write
 * @param replacementsPerSecond rate at which a new client replaces a random one under open-loop
 *     load
 */
public record Connections(
    int count, IntFunction<String> users, boolean pipelined, double replacementsPerSecond) {}
