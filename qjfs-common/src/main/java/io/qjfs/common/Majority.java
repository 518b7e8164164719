package io.qjfs.common;

/** The majority of a cluster's journal servers: f + 1 of 2f + 1. */
public final class Majority {
  private Majority() {}

  /** {@code serverCount} includes the configured servers that are down or do not vote. */
  public static int computeSize(int serverCount) {
    return serverCount / 2 + 1;
  }
}
