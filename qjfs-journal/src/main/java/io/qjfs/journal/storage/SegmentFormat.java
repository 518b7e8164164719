package io.qjfs.journal.storage;

import io.qjfs.journal.io.Disk;
import java.io.IOException;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A segment is the file {@code segment-FIRST_TXID}: a magic number that ends in the format version,
 * consecutive {@link Batch}es, then zeros. It is responsible for all txids up to the next segment,
 * so a missing file appears as damage to its predecessor.
 */
public final class SegmentFormat {
  /** Bytes before the first batch. */
  public static final int HEADER_BYTES = 8;

  /** "qjfslog" and format version 1. */
  static final long MAGIC = 0x716A_6673_6C6F_6701L;

  static final String SPARE_NAME = "spare.tmp";
  static final String REPAIR_NAME = "repair.tmp";

  private static final int TXID_DIGITS = 18;
  private static final Pattern NAME_PATTERN = Pattern.compile("segment-(\\d{" + TXID_DIGITS + "})");

  private SegmentFormat() {}

  /** Returns the file name of the segment that starts at {@code firstTxid}. */
  public static String getFileName(long firstTxid) {
    String digits = Long.toString(firstTxid);
    return "segment-" + "0".repeat(TXID_DIGITS - digits.length()) + digits;
  }

  /** Returns the first txid of every segment file. */
  public static NavigableSet<Long> listSegments(Disk disk) throws IOException {
    NavigableSet<Long> firstTxids = new TreeSet<>();
    for (String name : disk.listFiles()) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches()) {
        firstTxids.add(Long.parseLong(matcher.group(1)));
      }
    }
    return firstTxids;
  }
}
