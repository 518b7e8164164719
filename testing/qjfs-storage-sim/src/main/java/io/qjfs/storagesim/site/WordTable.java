package io.qjfs.storagesim.site;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * ASCII words of at most 15 bytes in one array, so that using one costs one cache line. Immutable.
 */
public final class WordTable {
  /** A row holds a word, and its length in the last byte. */
  private static final int ROW_BYTES = 16;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final List<String> words;
  private final byte[] rows;

  WordTable(List<String> words) {
    this.words = words;
    rows = new byte[words.size() * ROW_BYTES];
    for (int index = 0; index < words.size(); index++) {
      byte[] word = words.get(index).getBytes(US_ASCII);
      rows[(index + 1) * ROW_BYTES - 1] = (byte) Objects.checkIndex(word.length, ROW_BYTES);
      System.arraycopy(word, 0, rows, index * ROW_BYTES, word.length);
    }
  }

  int getSize() {
    return rows.length / ROW_BYTES;
  }

  public String getWord(int index) {
    return words.get(index);
  }

  /** Returns whether {@code length} bytes of {@code input} at {@code offset} are a given word. */
  public boolean matchesWord(int index, byte[] input, int offset, int length) {
    int start = index * ROW_BYTES;
    return Arrays.equals(rows, start, start + getLength(index), input, offset, offset + length);
  }

  /** Overwrites 16 bytes of {@code output}, and returns the offset after the word. */
  int writeWord(int index, byte[] output, int offset) {
    LONG_VIEW.set(output, offset, (long) LONG_VIEW.get(rows, index * ROW_BYTES));
    LONG_VIEW.set(
        output, offset + Long.BYTES, (long) LONG_VIEW.get(rows, index * ROW_BYTES + Long.BYTES));
    return offset + getLength(index);
  }

  private int getLength(int index) {
    return rows[(index + 1) * ROW_BYTES - 1];
  }
}
