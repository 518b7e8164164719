/**
 * A workload for the whole namespace server: the production pipeline, retry table, store, client
 * methods and block manager, with simulated clients and storage nodes.
 */
@NullMarked
package io.qjfs.simulation.namespace;

import org.jspecify.annotations.NullMarked;
