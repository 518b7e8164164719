package io.qjfs.storagesim.site;

import java.util.Locale;

/** The two variants of the site, which docs/benchmarks.md describes. */
public enum SiteAge {
  /** The site after six years of service. */
  AGED,
  /** Dense IDs, uniform blocks, no access restrictions and sorted reports. */
  FRESH;

  private static final int AGED_STORAGE_COUNT = 12;

  /** Returns the number of storages of each node. */
  public int getStorageCount() {
    return this == AGED ? AGED_STORAGE_COUNT : 1;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
