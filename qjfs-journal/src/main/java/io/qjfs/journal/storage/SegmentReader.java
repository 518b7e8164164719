package io.qjfs.journal.storage;

import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.Batch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * Reads batches from segments. Confined to the reader executor. Segments have no index: a first
 * read scans from the start of the file, and the next or a repeated one starts at a remembered
 * offset.
 */
public final class SegmentReader {
  private static final int MAX_CURSORS = 32;

  private record Cursor(long segmentTxid, long afterTxid, long generation) {}

  private final Disk disk;
  private final LinkedHashMap<Cursor, Long> offsets = new LinkedHashMap<>();

  public SegmentReader(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns at least one batch from the start of {@code range}, and stops at {@code maxBytes}.
   *
   * @param generation changes whenever a segment file is truncated or replaced
   * @throws IOException if the first batch is damaged or missing
   */
  public List<Batch> readBatches(SegmentRange range, int maxBytes, long generation)
      throws IOException {
    Long offset = offsets.get(new Cursor(range.segmentTxid(), range.afterTxid(), generation));
    try (DiskFile file = disk.openForReading(range.getFileName())) {
      SegmentScanner scanner = new SegmentScanner(file, offset == null ? 0 : offset);
      List<Batch> batches = new ArrayList<>();
      long sizeBytes = 0;
      Batch batch = scanner.seekBatch(range.afterTxid() + 1);
      while (batch != null) {
        batches.add(batch);
        sizeBytes += batch.getSizeBytes();
        boolean complete = sizeBytes >= maxBytes || batch.getLastTxid() >= range.lastTxid();
        batch = complete ? null : scanner.readBatch();
      }
      if (batches.isEmpty()) {
        throw new IOException("No valid batch at offset=" + scanner.getOffset());
      }
      long lastTxid = batches.getLast().getLastTxid();
      offsets.put(new Cursor(range.segmentTxid(), lastTxid, generation), scanner.getOffset());
      if (offsets.size() > MAX_CURSORS) {
        offsets.pollFirstEntry();
      }
      return batches;
    }
  }
}
