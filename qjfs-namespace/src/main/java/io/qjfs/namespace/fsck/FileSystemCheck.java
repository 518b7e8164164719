package io.qjfs.namespace.fsck;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One run of {@code hdfs fsck}, in slices of bounded work and output. As in HDFS, it fails at the
 * first file or directory that the caller may not read. Thread-safe.
 *
 * <p>Large subtrees become separate parts, whose slices may run in parallel. A run that lists files
 * has one part, so that they stay in order.
 */
public final class FileSystemCheck {
  private final Caller caller;
  private final String path;
  private final Set<FsckOption> options;
  private final int maxPartCount;

  /** The text and the totals that the parts have delivered. */
  private final FsckReport report;

  /** The parts of which no slice is running. */
  private final Queue<SubtreeCheck> idleParts = new ArrayDeque<>();

  private int partCount = 1;

  public FileSystemCheck(Caller caller, String path, Set<FsckOption> options, int maxPartCount) {
    this.caller = caller;
    this.path = path;
    this.options = options;
    report = new FsckReport(options);
    this.maxPartCount = report.isOrdered() ? 1 : maxPartCount;
    idleParts.add(new SubtreeCheck(caller, path, options, true, this::tryAddPart));
  }

  /** Returns the last lines of a run that has failed. */
  public static String formatFailure(String path, String reason) {
    return "\n"
        + FsckReport.escapeText(reason)
        + "\n\nFsck on path '"
        + FsckReport.escapeText(path)
        + "' FAILED\n";
  }

  public synchronized boolean isFinished() {
    return partCount == 0;
  }

  /** Returns the output since the previous call, which may be empty. */
  public synchronized String takeOutput() {
    return report.takeText();
  }

  /**
   * Returns false without any work if no part is idle, or {@link #takeOutput} is due. Requires a
   * committed view of the active. An exception ends the run.
   */
  public boolean tryRunSlice(CallContext context, BlockService blocks) throws RemoteError {
    SubtreeCheck part = pollIdlePart();
    if (part == null) {
      return false;
    }
    String text = part.runSlice(context, blocks);
    synchronized (this) {
      report.addText(text);
      if (!part.isFinished()) {
        idleParts.add(part);
        return true;
      }
      report.addTotals(part.getReport());
      if (--partCount == 0) {
        report.addSummary(path, blocks.getStatistics().liveNodeCount());
      }
    }
    return true;
  }

  private synchronized @Nullable SubtreeCheck pollIdlePart() {
    return report.isBufferFull() ? null : idleParts.poll();
  }

  private synchronized boolean tryAddPart(String directoryPath) {
    if (partCount >= maxPartCount) {
      return false;
    }
    partCount++;
    return idleParts.add(new SubtreeCheck(caller, directoryPath, options, false, this::tryAddPart));
  }
}
