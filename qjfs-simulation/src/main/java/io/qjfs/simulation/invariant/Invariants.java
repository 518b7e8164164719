package io.qjfs.simulation.invariant;

import io.qjfs.simulation.cluster.SimulatedCluster;

/** The invariants of one run. Workloads report what clients see to the last three. */
public record Invariants(FreshReads freshReads, SameNamespace sameNamespace) {

  /** Creates all six invariants and lets them observe {@code cluster}. */
  public static Invariants install(SimulatedCluster cluster) {
    var invariants = new Invariants(new FreshReads(), new SameNamespace());
    cluster.addObserver(new Fencing());
    cluster.addObserver(new NoQuorumNoWrites(cluster.getMajority()));
    cluster.addObserver(new Durability(cluster));
    cluster.addObserver(invariants.freshReads());
    cluster.addObserver(invariants.sameNamespace());
    return invariants;
  }
}
