package io.qjfs.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.driver.ClientIdentity;
import io.qjfs.bench.driver.Operation;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.storagesim.site.SiteModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.math3.distribution.ZipfDistribution;
import org.apache.commons.math3.random.MersenneTwister;
import org.jspecify.annotations.Nullable;

/**
 * Generates one worker's changes and records their acknowledged results. Not thread-safe.
 *
 * <p>The worker owns single files and job directories inside output directories that all workers
 * share. An entry takes part in one operation at a time and names are never reused, so every call
 * has exactly one correct answer, and a change that is applied twice fails.
 */
final class ChangeLedger {
  private static final int FILES_PER_JOB = 16;
  private static final int FILE_PERMISSION = 0644;
  private static final double DIRECTORY_RENAME_SHARE = 0.1;

  /** With 64 output directories, the busiest 4 receive 71% of the changes. */
  private static final double OUTPUT_DIRECTORY_EXPONENT = 1.5;

  private static final byte[] NO_SUFFIX = new byte[0];

  private final FileLengths lengths;
  private final FileWrite.Context context;
  private final SplittableRandom random;
  private final List<String> namePrefixes;
  private final ZipfDistribution outputDirectoryRanks;
  private final int targetFileCount;

  // Entries with no running operation. The last one is the most recently acknowledged.
  private final List<WrittenEntry> idleFiles = new ArrayList<>();
  private final List<WrittenEntry> idleJobs = new ArrayList<>();

  private @Nullable WrittenEntry openJob;
  private int openJobFileCount;
  private int singleFileCount;
  private int jobCount;
  private int nextNameIndex;

  private long abortedCount;
  private byte @Nullable [] lastRemovedPath;

  /** Half of {@code targetFileCount} are single files and half are in job directories. */
  ChangeLedger(
      SiteModel model,
      FileWrite.Context context,
      List<String> outputDirectories,
      String workerName,
      int targetFileCount,
      SplittableRandom random) {

    this.context = context;
    this.targetFileCount = targetFileCount;
    this.random = random;
    lengths = new FileLengths(model, random);
    namePrefixes = outputDirectories.stream().map(path -> path + "/" + workerName + "-").toList();
    outputDirectoryRanks =
        new ZipfDistribution(
            new MersenneTwister(random.nextLong()),
            outputDirectories.size(),
            OUTPUT_DIRECTORY_EXPONENT);
  }

  /** Returns the creates that bring a new ledger to its target size. */
  Iterator<Operation> newInitialCreates() {
    return Stream.generate(this::newCreate).limit(targetFileCount).iterator();
  }

  Operation newCreate() {
    long length = lengths.drawLength();
    WrittenFile file;
    if (singleFileCount < targetFileCount / 2) {
      singleFileCount++;
      file =
          new WrittenFile(new WrittenEntry(newPath(), false), NO_SUFFIX, length, FILE_PERMISSION);
    } else {
      if (openJob == null || openJobFileCount == FILES_PER_JOB) {
        openJob = new WrittenEntry(newPath(), true);
        openJobFileCount = 0;
        jobCount++;
      }
      String suffix = "/part-" + openJobFileCount++ + "-" + newRandomDigits() + ".parquet";
      file = new WrittenFile(openJob, suffix.getBytes(US_ASCII), length, FILE_PERMISSION);
    }
    return new TrackedOperation(
        new FileWrite(context, file, FILE_PERMISSION, FileWrite.Mode.CREATE), () -> addFile(file));
  }

  private void addFile(WrittenFile file) {
    WrittenEntry entry = file.getEntry();
    entry.getCompleteFiles().add(file);
    if (!entry.isDirectory() || entry.getCompleteFiles().size() == FILES_PER_JOB) {
      releaseEntry(entry);
    }
  }

  /** Returns a create instead if every entry is in use, as it can be late in a long stall. */
  Operation newRename() {
    WrittenEntry entry =
        takeRandomEntry(random.nextDouble() < DIRECTORY_RENAME_SHARE ? idleJobs : idleFiles);
    if (entry == null) {
      return newCreate();
    }
    byte[] destination = newPath();
    return new TrackedOperation(
        new Changes.Rename(entry.getPath(), destination),
        () -> {
          lastRemovedPath = entry.getPath();
          entry.setPath(destination);
          releaseEntry(entry);
        });
  }

  /** Deletes a job directory whenever there are too many, which keeps the size level. */
  Operation newDelete() {
    boolean recursive = jobCount * FILES_PER_JOB > targetFileCount / 2 && !idleJobs.isEmpty();
    WrittenEntry entry = takeRandomEntry(recursive ? idleJobs : idleFiles);
    if (entry == null) {
      return newCreate();
    }
    if (recursive) {
      jobCount--;
    } else {
      singleFileCount--;
    }
    return new TrackedOperation(
        new Changes.Delete(entry.getPath(), recursive), () -> lastRemovedPath = entry.getPath());
  }

  /** Returns a read of the file whose change was acknowledged last, or null if all are in use. */
  @Nullable Operation newRecentRead(Function<ExpectedInode, Operation> readFactory) {
    List<WrittenEntry> entries =
        random.nextDouble() < DIRECTORY_RENAME_SHARE ? idleJobs : idleFiles;
    if (entries.isEmpty()) {
      return null;
    }
    WrittenEntry entry = entries.removeLast();
    return new TrackedOperation(
        readFactory.apply(entry.getCompleteFiles().getLast()), () -> releaseEntry(entry));
  }

  /** Returns the source of the last acknowledged rename or delete. */
  byte @Nullable [] getLastRemovedPath() {
    return lastRemovedPath;
  }

  /** Returns every entry. Valid only while no operation is running. */
  List<WrittenEntry> getEntries() {
    List<WrittenEntry> entries = new ArrayList<>(idleFiles);
    entries.addAll(idleJobs);
    if (openJob != null && openJobFileCount < FILES_PER_JOB) {
      entries.add(openJob);
    }
    return entries;
  }

  /** Returns false once an operation has been aborted, which removes its entry from the ledger. */
  boolean isComplete() {
    return abortedCount == 0;
  }

  private byte[] newPath() {
    String prefix = namePrefixes.get(outputDirectoryRanks.sample() - 1);
    return (prefix + newRandomDigits() + "-" + nextNameIndex++).getBytes(US_ASCII);
  }

  private String newRandomDigits() {
    return HexFormat.of().toHexDigits(random.nextInt());
  }

  private @Nullable WrittenEntry takeRandomEntry(List<WrittenEntry> entries) {
    if (entries.isEmpty()) {
      return null;
    }
    Collections.swap(entries, random.nextInt(entries.size()), entries.size() - 1);
    return entries.removeLast();
  }

  private void releaseEntry(WrittenEntry entry) {
    (entry.isDirectory() ? idleJobs : idleFiles).add(entry);
  }

  /** Updates the ledger when its delegate has finished. */
  private final class TrackedOperation implements Operation {
    private final Operation delegate;
    private final Runnable ledgerUpdate;

    TrackedOperation(Operation delegate, Runnable ledgerUpdate) {
      this.delegate = delegate;
      this.ledgerUpdate = ledgerUpdate;
    }

    @Override
    public CallType getCallType() {
      return delegate.getCallType();
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      delegate.writeRequest(request, client);
    }

    @Override
    public long processReply(ProtoReader reply) {
      long result = delegate.processReply(reply);
      if (result == FINISHED) {
        ledgerUpdate.run();
      }
      return result;
    }

    @Override
    public void handleAbort() {
      abortedCount++;
    }

    @Override
    public String getPath() {
      return delegate.getPath();
    }
  }
}
