package io.qjfs.bench.workload;

/** A combination of reads and changes, with the site's peak rates. */
public enum Mix {
  SITE(60_000, 9_000),
  READS(60_000, 0),
  CHANGES(0, 9_000);

  private final int readsPerSecond;
  private final int changesPerSecond;

  Mix(int readsPerSecond, int changesPerSecond) {
    this.readsPerSecond = readsPerSecond;
    this.changesPerSecond = changesPerSecond;
  }

  /** Returns the rate at load 1. */
  public int getOperationsPerSecond() {
    return readsPerSecond + changesPerSecond;
  }

  double getReadShare() {
    return (double) readsPerSecond / getOperationsPerSecond();
  }
}
