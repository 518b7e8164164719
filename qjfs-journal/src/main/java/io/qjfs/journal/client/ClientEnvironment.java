package io.qjfs.journal.client;

import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.io.Connector;
import io.qjfs.journal.io.Scheduler;
import java.util.random.RandomGenerator;

/** Everything that a journal client receives from a runtime or a simulation. */
public record ClientEnvironment(
    Scheduler scheduler,
    Connector connector,
    RandomGenerator random,
    JournalOptions options,
    JournalCounters counters) {}
