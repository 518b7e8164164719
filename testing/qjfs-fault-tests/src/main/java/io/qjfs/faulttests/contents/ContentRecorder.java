package io.qjfs.faulttests.contents;

import io.qjfs.faulttests.timeline.CallKind;
import io.qjfs.faulttests.timeline.CallListener;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.util.StringUtils;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times and counts the calls on file data, and collects the violations. Thread-safe. */
final class ContentRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(ContentRecorder.class);
  private static final int MAXIMUM_DESCRIBED_VIOLATIONS = 20;

  private final CallListener listener;
  private final Map<String, Long> operationCounts = new TreeMap<>();
  private final List<String> violations = new ArrayList<>();
  private long failedCalls;
  private long violationCount;

  ContentRecorder(CallListener listener) {
    this.listener = listener;
  }

  /** Returns the result of {@code call}. An exception counts as a failed call. */
  <T> T timeCall(CallKind kind, String name, ContentHistory file, CallableRaisingIOE<T> call)
      throws IOException {
    long startNanos = System.nanoTime();
    try {
      T result = call.apply();
      listener.recordCall(kind, startNanos, false);
      countOperation(name);
      return result;
    } catch (IOException e) {
      recordFailure(
          kind, startNanos, name + " " + file.describeVersions(file.getVersionIndex()), e);
      throw e;
    }
  }

  void timeWrite(String name, ContentHistory file, InvocationRaisingIOE call) throws IOException {
    timeCall(
        CallKind.WRITE,
        name,
        file,
        () -> {
          call.apply();
          return true;
        });
  }

  /** Reads the whole file and checks the bytes against its history. */
  void verifyFile(CallKind kind, FileSystem fileSystem, ContentHistory file) {
    readFile(kind, fileSystem, file, false);
  }

  /** Like {@link #verifyFile} after the last fault, when an unreadable file is a lost one. */
  void verifyDurability(FileSystem fileSystem, ContentHistory file) {
    readFile(CallKind.READ, fileSystem, file, true);
  }

  private void readFile(
      CallKind kind, FileSystem fileSystem, ContentHistory file, boolean mustSucceed) {
    int startIndex = file.getVersionIndex();
    long startNanos = System.nanoTime();
    try (InputStream input = fileSystem.open(new Path(file.getPath()))) {
      byte[] bytes = input.readAllBytes();
      if (!file.overlapsRemoval(startIndex)) {
        listener.recordCall(kind, startNanos, false);
        countOperation(kind == CallKind.READ ? "read" : "standbyRead");
        file.checkRead(startIndex, bytes).ifPresent(text -> addViolation(kind + ": " + text));
      }
    } catch (IOException | RuntimeException e) {
      if (file.overlapsRemoval(startIndex)) {
        countOperation("readDuringRemoval:" + e.getClass().getSimpleName());
        return;
      }
      recordFailure(kind, startNanos, file.describeVersions(startIndex), e);
      if (mustSucceed || e instanceof FileNotFoundException || e instanceof RuntimeException) {
        addViolation(
            "A file is unreadable: %s\n%s"
                .formatted(file.describeVersions(startIndex), StringUtils.stringifyException(e)));
      }
    }
  }

  synchronized void countOperation(String name) {
    operationCounts.merge(name, 1L, Long::sum);
  }

  synchronized void addViolation(String description) {
    if (++violationCount <= MAXIMUM_DESCRIBED_VIOLATIONS) {
      violations.add(description);
      LOG.error("Violation: {}", description);
    }
  }

  synchronized ContentReport createReport() {
    return new ContentReport(
        new TreeMap<>(operationCounts), failedCalls, violationCount, List.copyOf(violations));
  }

  private synchronized void recordFailure(
      CallKind kind, long startNanos, String description, Exception cause) {
    listener.recordCall(kind, startNanos, true);
    failedCalls++;
    LOG.warn("Call failed: kind={}, cause={}, {}", kind, cause.toString(), description);
  }
}
