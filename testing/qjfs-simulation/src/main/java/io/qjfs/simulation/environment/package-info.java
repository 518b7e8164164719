/** Simulated time, threads, network and disks. Everything runs on the calling thread. */
@NullMarked
package io.qjfs.simulation.environment;

import org.jspecify.annotations.NullMarked;
