package io.qjfs.store.history;

import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The snapshots of the directory number {@code root} from one label through another. */
public record SnapshotRange(int root, long firstLabel, long lastLabel) {
  static List<SnapshotRange> readList(ByteReader input) {
    List<SnapshotRange> ranges = new ArrayList<>();
    for (int count = input.readLength(); count > 0; count--) {
      int root = input.readBoundedInt("root", Integer.MAX_VALUE);
      long firstLabel = input.readVarint();
      ranges.add(new SnapshotRange(root, firstLabel, firstLabel + input.readVarint()));
    }
    return ranges;
  }

  static void writeList(List<SnapshotRange> ranges, ByteWriter output) {
    output.writeVarint(ranges.size());
    for (SnapshotRange range : ranges) {
      output.writeVarint(range.root);
      output.writeVarint(range.firstLabel);
      output.writeVarint(range.lastLabel - range.firstLabel);
    }
  }
}
