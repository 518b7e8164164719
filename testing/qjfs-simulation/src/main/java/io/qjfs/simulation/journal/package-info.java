/** A workload for the journal alone: random batches, and a state that is their running hash. */
@NullMarked
package io.qjfs.simulation.journal;

import org.jspecify.annotations.NullMarked;
