package io.qjfs.simulation.environment;

import io.qjfs.journal.io.Disk;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.storage.RollbackCopies;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A directory that loses unsynced changes, fills up, fails syncs and crashes at any operation. */
public final class SimulatedDisk implements Disk {
  private final SimulationEnvironment environment;
  private final Map<String, FileContent> files = new TreeMap<>();
  private final NavigableMap<String, FileContent> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, FileContent>>> unsyncedEntryChanges = new ArrayList<>();
  private final Set<FileContent> unreadableFiles = new HashSet<>();
  private long fullUntilNanos;
  private long failingUntilNanos;
  private int operationsUntilCrash;
  private Runnable crashAction = () -> {};

  public SimulatedDisk(SimulationEnvironment environment) {
    this.environment = environment;
  }

  /** Makes writes that extend a file fail, partway, until {@code simulationNanos}. */
  public void setFullUntil(long simulationNanos) {
    fullUntilNanos = simulationNanos;
  }

  /** Makes every second sync fail, on average, until {@code simulationNanos}. */
  public void setFailingUntil(long simulationNanos) {
    failingUntilNanos = simulationNanos;
  }

  /** Makes reads of a file fail, until it is written or truncated, or ends that fault. */
  public void setUnreadable(String name, boolean isUnreadable) {
    if (isUnreadable) {
      unreadableFiles.add(Objects.requireNonNull(files.get(name)));
    } else {
      unreadableFiles.remove(files.get(name));
    }
  }

  /** Runs {@code action}, which kills the process, before the given modification; 0 cancels. */
  public void scheduleCrash(int operationCount, Runnable action) {
    operationsUntilCrash = operationCount;
    crashAction = action;
  }

  /** Returns the disk after a power loss, which keeps a random subset of the unsynced changes. */
  public SimulatedDisk losePower() {
    double keptFraction = environment.drawElement(List.of(0.0, 0.5, 0.9));
    BooleanSupplier kept = () -> environment.drawBoolean(keptFraction);
    commitEntryChanges(kept);
    durableFiles.values().forEach(content -> content.writeBack(kept));
    return copyDurable();
  }

  /** Returns an independent disk with the durable content of this one. */
  public SimulatedDisk copyDurable() {
    SimulatedDisk copy = new SimulatedDisk(environment);
    durableFiles.forEach((name, content) -> copy.files.put(name, content.copyDurable()));
    copy.durableFiles.putAll(copy.files);
    return copy;
  }

  /** Returns the durable content, for reading until this disk changes. */
  public Disk viewDurable() {
    SimulatedDisk view = new SimulatedDisk(environment);
    durableFiles.forEach((name, content) -> view.files.put(name, content.viewDurable()));
    return view;
  }

  /** Like {@link #viewDurable}, but without the bit flips of faults. */
  public Disk viewWritten() {
    SimulatedDisk view = new SimulatedDisk(environment);
    durableFiles.forEach((name, content) -> view.files.put(name, content.viewWritten()));
    return view;
  }

  /** Opens the durable content of the last file whose name sorts at or before {@code name}. */
  public @Nullable DiskFile openDurableFloor(String name) {
    Map.Entry<String, FileContent> entry = durableFiles.floorEntry(name);
    return entry == null ? null : new OpenFile(entry.getValue().viewDurable());
  }

  /** Removes a file durably, as a fault. */
  public void loseFile(String name) {
    files.remove(name);
    durableFiles.remove(name);
  }

  /** Flips a bit in one file, preferring the last segments and the state files. */
  public void damageFile() {
    List<String> names = listFiles();
    if (names.isEmpty()) {
      return;
    }
    int firstIndex = environment.drawBoolean(0.5) ? 0 : Math.max(0, names.size() - 5);
    String name = environment.drawElement(names.subList(firstIndex, names.size()));
    Objects.requireNonNull(files.get(name)).flipBit(environment.getRandom());
    environment.trace(() -> "flipped a bit in " + name);
  }

  /** Returns whether a flipped bit is neither overwritten nor deleted yet. */
  public boolean isCorrupt() {
    // No server reads or repairs the copies that a rollback keeps for the operator.
    return hasCorruptFile(name -> !name.startsWith(RollbackCopies.NAME_PREFIX));
  }

  /** Returns whether a file whose name matches {@code nameFilter} has a flipped bit. */
  private boolean hasCorruptFile(Predicate<String> nameFilter) {
    return files.entrySet().stream()
        .anyMatch(file -> file.getValue().isCorrupt() && nameFilter.test(file.getKey()));
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public DiskFile openForReading(String name) throws IOException {
    return new OpenFile(getContent(name));
  }

  @Override
  public DiskFile openForWriting(String name) throws IOException {
    if (!files.containsKey(name)) {
      FileContent content = new FileContent();
      changeEntries("create", entries -> entries.put(name, content));
    }
    return openForReading(name);
  }

  @Override
  public void renameFile(String sourceName, String targetName) throws IOException {
    FileContent content = getContent(sourceName);
    changeEntries(
        "rename",
        entries -> {
          entries.remove(sourceName);
          entries.put(targetName, content);
        });
  }

  @Override
  public void linkFile(String name, String linkName) throws IOException {
    FileContent content = getContent(name);
    changeEntries("link", entries -> entries.put(linkName, content));
  }

  @Override
  public void deleteFile(String name) {
    if (files.containsKey(name)) {
      changeEntries("delete", entries -> entries.remove(name));
    }
  }

  @Override
  public void syncDirectory() throws IOException {
    beginOperation("sync_directory");
    if (isSyncFailing()) {
      throw new IOException("Input/output error");
    }
    commitEntryChanges(() -> true);
  }

  private FileContent getContent(String name) throws IOException {
    FileContent content = files.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  private void changeEntries(String operation, Consumer<Map<String, FileContent>> change) {
    beginOperation(operation);
    change.accept(files);
    unsyncedEntryChanges.add(change);
  }

  private void commitEntryChanges(BooleanSupplier kept) {
    for (Consumer<Map<String, FileContent>> change : unsyncedEntryChanges) {
      if (kept.getAsBoolean()) {
        change.accept(durableFiles);
      }
    }
    unsyncedEntryChanges.clear();
  }

  private void beginOperation(String operation) {
    if (operationsUntilCrash > 0 && --operationsUntilCrash == 0) {
      environment.countPath("disk.crash_before_" + operation);
      crashAction.run();
      throw new ProcessKilledError();
    }
  }

  private boolean isSyncFailing() {
    return environment.getTimeNanos() < failingUntilNanos && environment.drawBoolean(0.5);
  }

  private final class OpenFile implements DiskFile {
    private final FileContent content;

    OpenFile(FileContent content) {
      this.content = content;
    }

    @Override
    public long getSize() {
      return content.getSize();
    }

    @Override
    public void read(ByteBuffer target, long offset) throws IOException {
      if (unreadableFiles.contains(content)) {
        throw new IOException("Input/output error");
      }
      content.read(target, offset);
    }

    @Override
    public void write(ByteBuffer source, long offset) throws IOException {
      beginOperation("write");
      unreadableFiles.remove(content);
      int length = source.remaining();
      if (environment.getTimeNanos() < fullUntilNanos
          && length > 0
          && offset + length > content.getSize()) {
        environment.countPath("disk.write_refused");
        content.write(source, (int) offset, environment.getRandom().nextInt(length));
        throw new IOException("No space left on device");
      }
      content.write(source, (int) offset, length);
    }

    @Override
    public void truncate(long sizeBytes) {
      beginOperation("truncate");
      unreadableFiles.remove(content);
      content.truncate((int) sizeBytes);
    }

    @Override
    public void sync() throws IOException {
      beginOperation("sync");
      if (isSyncFailing()) {
        environment.countPath("disk.sync_failed");
        boolean partial = environment.drawBoolean(0.5);
        content.writeBack(() -> partial && environment.drawBoolean(0.5));
        throw new IOException("Input/output error");
      }
      content.writeBack(() -> true);
    }

    @Override
    public void close() {}
  }
}
