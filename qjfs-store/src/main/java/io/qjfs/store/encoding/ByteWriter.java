package io.qjfs.store.encoding;

import io.qjfs.common.memory.NativeMemory;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Growable output buffer for little-endian integers and LEB128 varints. Not thread-safe. */
public final class ByteWriter implements NumberWriter {
  private byte[] bytes = new byte[128];
  private int size;

  public byte[] getArray() {
    return bytes;
  }

  public int getSize() {
    return size;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void clear() {
    size = 0;
  }

  /** Returns a buffer that shares this writer's array. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(bytes, 0, size);
  }

  public void writeByte(int value) {
    ensureSpace(1);
    bytes[size++] = (byte) value;
  }

  public void writeLong(long value) {
    writeLowBytes(value, Long.BYTES);
  }

  public void writeLowBytes(long value, int byteCount) {
    ensureSpace(Long.BYTES);
    Bytes.putLong(bytes, size, value);
    size += byteCount;
  }

  @Override
  public void writeVarint(long value) {
    ensureSpace(Long.BYTES);
    long groups = Long.expand(value, ~Bytes.HIGH_BITS);
    if (value >>> 56 != 0) {
      writeLong(groups | Bytes.HIGH_BITS);
      writeVarint(value >>> 56);
      return;
    }
    int lastByteShift = (63 - Long.numberOfLeadingZeros(groups | 1)) & ~7;
    Bytes.putLong(bytes, size, groups | (Bytes.HIGH_BITS & ~(-1L << lastByteShift)));
    size += (lastByteShift >> 3) + 1;
  }

  public void writeBytes(byte[] source, int offset, int length) {
    ensureSpace(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  public void writeBytes(ByteBuffer source, int offset, int length) {
    ensureSpace(length);
    source.get(offset, bytes, size, length);
    size += length;
  }

  public void writeNativeBytes(long address, int length) {
    ensureSpace(length);
    NativeMemory.getBytes(address, bytes, size, length);
    size += length;
  }

  /** Writes a varint length and the bytes. */
  public void writeByteString(byte[] source, int offset, int length) {
    writeVarint(length);
    writeBytes(source, offset, length);
  }

  public void writeByteString(byte[] source) {
    writeByteString(source, 0, source.length);
  }

  /** Keeps one spare word after the contents, so that they can be accessed a word at a time. */
  private void ensureSpace(int length) {
    if (length + Long.BYTES > bytes.length - size) {
      growArray(length);
    }
  }

  private void growArray(int length) {
    bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + length + Long.BYTES));
  }
}
