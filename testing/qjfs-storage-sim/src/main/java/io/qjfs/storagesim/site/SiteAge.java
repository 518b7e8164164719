package io.qjfs.storagesim.site;

import java.util.Locale;

/** The variants of the site, which docs/testing/benchmarks.md describes. */
public enum SiteAge {
  /** The site after six years of service. */
  AGED,

  /** The aged site as Apache HDFS leaves it: sparse block IDs, and one stamp for each block. */
  IMPORTED,

  /** The aged site in three zones. Every block has replicas in two of them. */
  ZONED,

  /** The aged site, on which a third of the jobs have written erasure-coded files. */
  STRIPED,

  /** Dense IDs, uniform blocks, no access restrictions and sorted reports. */
  FRESH;

  private static final int AGED_STORAGE_COUNT = 12;
  private static final int ZONE_COUNT = 3;

  /** Returns the number of storages of each node. */
  public int getStorageCount() {
    return this == FRESH ? 1 : AGED_STORAGE_COUNT;
  }

  public int getZoneCount() {
    return this == ZONED ? ZONE_COUNT : 1;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
