package io.qjfs.faulttests.contents;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What the one writer of a file has sent and had acknowledged, as numbered versions. A read must
 * match a version that was current between its start and its end. Thread-safe.
 */
final class ContentHistory {
  /**
   * A read may return any prefix of {@code content} that has at least {@code minLength} bytes.
   *
   * @param isRemoving whether bytes are being removed, so that a read may fail or mix versions
   */
  private record Version(
      Instant time, String event, Content content, int minLength, boolean isRemoving) {
    boolean acceptsBytes(byte[] bytes) {
      return bytes.length >= minLength
          && Arrays.equals(bytes, content.createPrefix(bytes.length).generateBytes());
    }

    @Override
    public String toString() {
      return "%s %s length=%d..%d".formatted(time, event, minLength, content.computeLength());
    }
  }

  private static final int DESCRIBED_EARLIER_VERSIONS = 8;

  private final String path;
  private final List<Version> versions = new ArrayList<>();

  ContentHistory(String path, Content content) {
    this.path = path;
    addVersion("initial", content, content.computeLength(), false);
  }

  String getPath() {
    return path;
  }

  synchronized Content getContent() {
    return versions.getLast().content();
  }

  synchronized int getVersionIndex() {
    return versions.size() - 1;
  }

  /** Must precede the write of {@code segment}. */
  synchronized void recordWrite(Content.Segment segment) {
    addVersion("write", getContent().appendSegment(segment), versions.getLast().minLength(), false);
  }

  /** Must follow a call that acknowledges all written bytes. */
  synchronized void recordAcknowledgement(String method) {
    addVersion(method, getContent(), getContent().computeLength(), false);
  }

  /** Records an event that changes no byte. */
  synchronized void recordEvent(String event) {
    addVersion(event, getContent(), versions.getLast().minLength(), false);
  }

  /** Must precede a truncate or a delete. */
  synchronized void recordRemoval(String method) {
    addVersion(method, getContent(), 0, true);
  }

  /** Must follow a truncate. */
  synchronized void recordTruncation(int length) {
    addVersion("truncated", getContent().createPrefix(length), length, false);
  }

  /** Adopts the length of the closed file, and describes the violation if it is impossible. */
  synchronized Optional<String> recordClosedLength(long length) {
    Version latest = versions.getLast();
    int maxLength = latest.content().computeLength();
    Optional<String> violation =
        length < latest.minLength() || length > maxLength
            ? Optional.of(
                "A file closed with a wrong length: length=%d, %s"
                    .formatted(length, describeVersions(getVersionIndex())))
            : Optional.empty();
    int adoptedLength = (int) Math.min(length, maxLength);
    addVersion("closed", latest.content().createPrefix(adoptedLength), adoptedLength, false);
    return violation;
  }

  /** Returns whether a read that began at {@code startIndex} has no defined result. */
  boolean overlapsRemoval(int startIndex) {
    return copyVersions(startIndex).stream().anyMatch(Version::isRemoving);
  }

  /** Describes the violation if no version since {@code startIndex} accepts {@code bytes}. */
  Optional<String> checkRead(int startIndex, byte[] bytes) {
    List<Version> candidates = copyVersions(startIndex);
    if (candidates.stream()
        .anyMatch(version -> version.isRemoving() || version.acceptsBytes(bytes))) {
      return Optional.empty();
    }
    return Optional.of(
        "A read returned wrong bytes: length=%d, firstDifference=%d, %s"
            .formatted(
                bytes.length,
                Arrays.mismatch(bytes, candidates.getFirst().content().generateBytes()),
                describeVersions(startIndex)));
  }

  synchronized String describeVersions(int startIndex) {
    return copyVersions(Math.max(0, startIndex - DESCRIBED_EARLIER_VERSIONS)).stream()
        .map(Version::toString)
        .collect(
            Collectors.joining(
                "\n  ",
                "path=%s, startVersion=%s\n  ".formatted(path, versions.get(startIndex)),
                ""));
  }

  private synchronized List<Version> copyVersions(int startIndex) {
    return List.copyOf(versions.subList(startIndex, versions.size()));
  }

  private void addVersion(String event, Content content, int minLength, boolean isRemoving) {
    versions.add(new Version(Instant.now(), event, content, minLength, isRemoving));
  }
}
