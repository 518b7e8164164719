package io.qjfs.store.chunk;

import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.inode.InodeAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Assigns a checkpoint chunk's attribute indexes and writes their definitions. Not thread-safe. */
final class ChunkAttributes {
  private static final int INITIAL_SLOT_COUNT = 16;

  /** Element {@code i} has index {@code i + 1}. */
  private final List<InodeAttributes> definitions = new ArrayList<>();

  /** Open addressing. A slot holds the high half of the attributes' hash and the index. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  private int writtenCount;

  /** Written so that the compiler keeps the prefetching loads. */
  int loadedSum;

  int getOrAddIndex(InodeAttributes attributes) {
    long tag = attributes.hash >>> Integer.SIZE;
    int mask = slots.length - 1;
    for (int i = (int) tag & mask; slots[i] != 0; i = (i + 1) & mask) {
      int index = (int) slots[i];
      if (slots[i] >>> Integer.SIZE == tag && definitions.get(index - 1).equals(attributes)) {
        return index;
      }
    }
    definitions.add(attributes);
    insertSlot((tag << Integer.SIZE) | definitions.size());
    if (2 * definitions.size() > slots.length) {
      long[] oldSlots = slots;
      slots = new long[2 * oldSlots.length];
      Arrays.stream(oldSlots).filter(slot -> slot != 0).forEach(this::insertSlot);
    }
    return definitions.size();
  }

  /** Writes the definitions of the indexes assigned since the previous call. */
  void writeNewDefinitions(ByteWriter output) {
    for (int i = writtenCount; i < definitions.size(); i++) {
      loadedSum += definitions.get(i).encoding.length;
    }
    for (; writtenCount < definitions.size(); writtenCount++) {
      output.writeByte(ChunkFormat.DEFINE_ATTRIBUTES);
      output.writeByteString(definitions.get(writtenCount).encoding);
    }
  }

  void clear() {
    definitions.clear();
    Arrays.fill(slots, 0);
    writtenCount = 0;
  }

  private void insertSlot(long slot) {
    int mask = slots.length - 1;
    int i = (int) (slot >>> Integer.SIZE) & mask;
    while (slots[i] != 0) {
      i = (i + 1) & mask;
    }
    slots[i] = slot;
  }
}
