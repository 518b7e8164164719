package io.qjfs.store.replay;

import io.qjfs.common.ParallelTask;
import io.qjfs.store.edit.StagedFileSource;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.replay.StagedFiles.DirectoryTask;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.version.LatestVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Extracts and inserts the {@link StagedFiles} of one replay. Pool threads take some directories of
 * a large step, and have finished when a method returns. Sequencer only.
 */
public final class FileStager implements StagedFileSource {
  /** Further threads gain nothing, because the busiest directory is one thread's task. */
  private static final int MAX_WORKER_COUNT = 4;

  private static final int MIN_FILES_PER_WORKER = 256;
  private static final StagedFiles NO_FILES = new StagedFiles();

  private final LatestVersion latest;
  private final List<StagingWorker> workers = new ArrayList<>();
  private StagedFiles staged = NO_FILES;

  public FileStager(LatestVersion latest) {
    this.latest = latest;
    workers.add(new StagingWorker(latest));
  }

  /** Runs {@code replay} between the extractions and the insertions. */
  void runWithStagedFiles(StagedFiles files, Runnable replay) {
    staged = files;
    try {
      runTasks(files.earlyUpdates, (worker, task) -> worker.updateTimes(files, task));
      runTasks(files.extractions, (worker, task) -> worker.extractFiles(files, task));
      replay.run();
      runTasks(
          files.insertions, (worker, task) -> worker.insertFiles(files, task, Integer.MAX_VALUE));
    } finally {
      staged = NO_FILES;
    }
  }

  @Override
  public boolean isStaged(int fileIndex) {
    return staged.values.get(fileIndex) != null;
  }

  @Override
  public boolean hasEarlyTimes(int updateIndex) {
    return staged.timeUpdates.get(updateIndex).isApplied;
  }

  @Override
  public void readFile(int fileIndex, Inode result) {
    workers.getFirst().decodeValue(Objects.requireNonNull(staged.values.get(fileIndex)), result);
  }

  @Override
  public void insertFilesBefore(int directory, int position) {
    DirectoryTask insertions = staged.findInsertions(directory);
    if (insertions != null && insertions.hasLocationBefore(position)) {
      runTasks(List.of(insertions), (worker, task) -> worker.insertFiles(staged, task, position));
      latest.summaries.flushDeltas();
    }
  }

  private void runTasks(List<DirectoryTask> tasks, BiConsumer<StagingWorker, DirectoryTask> step) {
    int fileCount = 0;
    for (DirectoryTask task : tasks) {
      latest.tables.directories.beginUpdate(task.directory);
      fileCount += task.locations.size();
    }
    if (fileCount == 0) {
      return;
    }
    int workerCount =
        Math.clamp(fileCount / MIN_FILES_PER_WORKER, 1, Math.min(tasks.size(), MAX_WORKER_COUNT));
    while (workers.size() < workerCount) {
      workers.add(new StagingWorker(latest));
    }
    // The sequencer starts at once and has the busiest directory in its cache, so it takes task 0.
    AtomicInteger nextIndex = new AtomicInteger(1);
    runWorkers(
        workerCount,
        worker -> {
          worker.allocator.beginChanges();
          try {
            int index = worker.equals(workers.getFirst()) ? 0 : nextIndex.getAndIncrement();
            for (; index < tasks.size(); index = nextIndex.getAndIncrement()) {
              step.accept(worker, tasks.get(index));
            }
          } finally {
            worker.allocator.finishChanges();
          }
        });
    tasks.forEach(this::transferSummaryDelta);
  }

  /** Runs the first worker on this thread. Waits for all of them, even if one fails. */
  private void runWorkers(int workerCount, Consumer<StagingWorker> action) {
    StagingWorker worker = workers.get(workerCount - 1);
    try {
      if (workerCount == 1) {
        action.accept(worker);
      } else {
        ParallelTask.runBoth(
            () -> action.accept(worker), () -> runWorkers(workerCount - 1, action));
      }
    } finally {
      latest.counters.recordDigest += worker.takeDigestDelta();
      worker.accounts.transferTo(latest.accounts);
    }
  }

  private void transferSummaryDelta(DirectoryTask task) {
    if (task.fileCountDelta != 0) {
      long counts = task.fileCountDelta * DirectoryRow.ONE_FILE;
      latest.summaries.addDelta(
          task.directory, counts, task.lengthDelta, task.spaceConsumedDelta, 0);
      task.fileCountDelta = 0;
      task.lengthDelta = 0;
      task.spaceConsumedDelta = 0;
    }
  }
}
