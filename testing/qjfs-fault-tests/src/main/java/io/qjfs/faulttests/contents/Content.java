package io.qjfs.faulttests.contents;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The bytes of a file, as the seeds that generate them. Immutable. */
record Content(List<Segment> segments) {
  static final Content EMPTY = new Content(List.of());

  /** The first {@code length} bytes that {@link Random} generates from {@code seed}. */
  record Segment(long seed, int length) {
    byte[] generateBytes() {
      byte[] bytes = new byte[length];
      new Random(seed).nextBytes(bytes);
      return bytes;
    }
  }

  int computeLength() {
    return segments.stream().mapToInt(Segment::length).sum();
  }

  Content appendSegment(Segment segment) {
    List<Segment> extended = new ArrayList<>(segments);
    extended.add(segment);
    return new Content(extended);
  }

  Content createPrefix(int length) {
    List<Segment> prefix = new ArrayList<>();
    int remainingLength = length;
    for (Segment segment : segments) {
      if (remainingLength > 0) {
        prefix.add(new Segment(segment.seed(), Math.min(segment.length(), remainingLength)));
      }
      remainingLength -= segment.length();
    }
    return new Content(prefix);
  }

  byte[] generateBytes() {
    byte[] bytes = new byte[computeLength()];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    segments.forEach(segment -> buffer.put(segment.generateBytes()));
    return bytes;
  }
}
