package io.qjfs.store.table;

import static io.qjfs.store.table.DirectoryRow.COUNTS;
import static io.qjfs.store.table.DirectoryRow.LENGTH;
import static io.qjfs.store.table.DirectoryRow.OWNER_CHECKSUM;
import static io.qjfs.store.table.DirectoryRow.SPACE_CONSUMED;
import static io.qjfs.store.table.DirectoryRow.SUMMARY_FIELD_COUNT;

import io.qjfs.store.inode.NamespaceView;

/**
 * Summary deltas that are not yet added to a directory and its ancestors. They are propagated
 * together, one level per round, which merges common ancestors and overlaps cache misses.
 *
 * <p>A directory may move while deltas are pending below it: its propagated summary moves with it,
 * and the deltas later reach its new ancestors. Sequencer only.
 */
public final class SummaryBuffer {
  private static final int CAPACITY = 128;

  private final DirectoryTable table;
  private final int[] directories = new int[CAPACITY];
  private final int[] parents = new int[CAPACITY];
  private final long[] deltas = new long[CAPACITY * SUMMARY_FIELD_COUNT];

  /** Direct-mapped hint of each directory's index. A miss only costs a duplicate element. */
  private final byte[] indexHints = new byte[8 * CAPACITY];

  private int pendingCount;

  public SummaryBuffer(DirectoryTable table) {
    this.table = table;
  }

  public void addDelta(
      int directory, long counts, long length, long spaceConsumed, long ownerChecksum) {
    if (pendingCount == CAPACITY) {
      flushDeltas();
    }
    int hintIndex = directory & (indexHints.length - 1);
    int index = indexHints[hintIndex];
    if (index < pendingCount && directories[index] == directory) {
      int offset = index * SUMMARY_FIELD_COUNT;
      deltas[offset] += counts;
      deltas[offset + 1] += length;
      deltas[offset + 2] += spaceConsumed;
      deltas[offset + 3] += ownerChecksum;
    } else {
      int offset = pendingCount * SUMMARY_FIELD_COUNT;
      indexHints[hintIndex] = (byte) pendingCount;
      directories[pendingCount++] = directory;
      deltas[offset] = counts;
      deltas[offset + 1] = length;
      deltas[offset + 2] = spaceConsumed;
      deltas[offset + 3] = ownerChecksum;
    }
  }

  /** Sets the parent of {@code subtree}, which may be none, and transfers its summary. */
  public void reparentSubtree(int subtree, int newParent) {
    // No flush may run between the transfer and the change of the parent.
    if (pendingCount > CAPACITY - 2) {
      flushDeltas();
    }
    addSubtreeDelta(table.getParent(subtree), subtree, -1);
    if (newParent != NamespaceView.NO_DIRECTORY) {
      addSubtreeDelta(newParent, subtree, 1);
    }
    table.beginUpdate(subtree);
    table.setParent(subtree, newParent);
  }

  private void addSubtreeDelta(int directory, int subtree, int sign) {
    addDelta(
        directory,
        sign * table.getField(subtree, COUNTS),
        sign * table.getField(subtree, LENGTH),
        sign * table.getField(subtree, SPACE_CONSUMED),
        sign * table.getField(subtree, OWNER_CHECKSUM));
  }

  public void flushDeltas() {
    while (pendingCount > 0) {
      int roundCount = pendingCount;
      for (int i = 0; i < roundCount; i++) {
        parents[i] = table.getParent(directories[i]);
      }
      // The next round overwrites only elements that this round has consumed.
      pendingCount = 0;
      for (int i = 0; i < roundCount; i++) {
        int offset = i * SUMMARY_FIELD_COUNT;
        table.beginSummaryUpdate(directories[i]);
        for (int field = 0; field < SUMMARY_FIELD_COUNT; field++) {
          table.addToField(directories[i], COUNTS + field, deltas[offset + field]);
        }
        if (parents[i] != NamespaceView.NO_DIRECTORY) {
          addDelta(
              parents[i],
              deltas[offset],
              deltas[offset + 1],
              deltas[offset + 2],
              deltas[offset + 3]);
        }
      }
    }
  }
}
