package io.qjfs.common;

/**
 * The set of stored formats that a cluster may write. It is replicated state, which the active
 * raises once every server can read the next level. A release that adds an edit, a record type or a
 * checkpoint format appends a constant. The ordinals are stored.
 */
public enum FeatureLevel {
  /** The formats of release 0.3.0 and earlier, whose servers report no level. */
  BASE("0.3.0"),

  /** Checkpoint chunk version 3, the node roster, exclude rules and the import record. */
  NODE_ADMINISTRATION("0.4.0");

  private static final FeatureLevel[] LEVELS = values();

  /** The highest level that this release can read. */
  public static final FeatureLevel LATEST = LEVELS[LEVELS.length - 1];

  /** The first release that can read this level. */
  private final String release;

  FeatureLevel(String release) {
    this.release = release;
  }

  /** Returns the level of a stored number, or throws if this release cannot read that level. */
  public static FeatureLevel fromNumber(int number) {
    if (number < 0 || number >= LEVELS.length) {
      throw new UnsupportedFeatureLevelException(number);
    }
    return LEVELS[number];
  }

  public int getNumber() {
    return ordinal();
  }

  /** Returns whether a cluster at this level may write the formats of {@code other}. */
  public boolean includes(FeatureLevel other) {
    return compareTo(other) >= 0;
  }

  /** Returns the error message for an operation that needs this level. */
  public String describeRequirement(String operation) {
    return ("%s needs feature level %d, which the cluster reaches once every server runs release"
            + " %s or later. 'qjfs admin status' lists the servers that it waits for.")
        .formatted(operation, getNumber(), release);
  }
}
