package io.qjfs.store.encoding;

/** Counts recent occurrences of keys, so that unique keys do not fill a dictionary. Thread-safe. */
public final class AdmissionFilter {
  private static final int ADMISSION_COUNT = 4;
  private static final int SLOT_COUNT = 1 << 12;

  /** Hash tag and count. Races only delay or hasten an admission. */
  private final int[] candidates = new int[SLOT_COUNT];

  private volatile boolean isEnabled = true;

  /** A disabled filter admits nothing. */
  public void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  /** Counts one occurrence, and returns whether the key is frequent enough to be added. */
  boolean admitKey(long hash) {
    if (!isEnabled) {
      return false;
    }
    int slot = (int) (hash >>> 32) & (SLOT_COUNT - 1);
    int tag = (int) hash & -ADMISSION_COUNT;
    int candidate = candidates[slot];
    int count = (candidate & -ADMISSION_COUNT) == tag ? candidate - tag + 1 : 1;
    if (count < ADMISSION_COUNT) {
      candidates[slot] = tag + count;
    }
    return count == ADMISSION_COUNT;
  }
}
