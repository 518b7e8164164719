package io.qjfs.simulation.invariant;

import io.qjfs.simulation.cluster.SimulatedCluster;

/** The invariants to which a workload reports what clients and storage nodes see. */
public record Invariants(
    Durability durability,
    FreshReads freshReads,
    ExactlyOnce exactlyOnce,
    SameNamespace sameNamespace,
    StorageFencing storageFencing) {

  /** Creates all invariants and lets them observe {@code cluster}. */
  public static Invariants install(SimulatedCluster cluster) {
    var invariants =
        new Invariants(
            new Durability(cluster),
            new FreshReads(),
            new ExactlyOnce(),
            new SameNamespace(),
            new StorageFencing());
    cluster.addObserver(new Fencing());
    cluster.addObserver(new NoQuorumNoWrites(cluster.getMemberLists()));
    cluster.addObserver(invariants.durability());
    cluster.addObserver(new RetainedCopies());
    cluster.addObserver(invariants.freshReads());
    cluster.addObserver(invariants.sameNamespace());
    return invariants;
  }
}
