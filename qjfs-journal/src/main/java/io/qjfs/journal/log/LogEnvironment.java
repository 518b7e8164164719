package io.qjfs.journal.log;

import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskExecutors;
import io.qjfs.journal.io.Scheduler;

/** Everything that a journal server's log receives from a runtime or a simulation. */
public record LogEnvironment(
    Scheduler scheduler,
    Disk disk,
    DiskExecutors executors,
    JournalOptions options,
    JournalCounters counters) {}
