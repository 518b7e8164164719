/** Simulated machines that run the production journal servers and journal clients. */
@NullMarked
package io.qjfs.simulation.cluster;

import org.jspecify.annotations.NullMarked;
