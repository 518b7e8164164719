package io.qjfs.journal.io;

import java.util.concurrent.Executor;

/**
 * The three sequential executors that may block on a journal server's disk.
 *
 * @param writer appends, truncates and writes the state file
 * @param reader reads segments, so that a read neither waits for a sync nor delays one
 * @param background preallocates, verifies, replaces and deletes segments
 */
public record DiskExecutors(Executor writer, Executor reader, Executor background) {}
