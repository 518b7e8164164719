package io.qjfs.simulation.cluster;

import io.qjfs.journal.JournalMember;
import io.qjfs.journal.io.DiskExecutors;
import io.qjfs.journal.io.DurabilityStore;
import io.qjfs.journal.log.LogEnvironment;
import io.qjfs.journal.protocol.JournalServerStatus;
import io.qjfs.journal.runtime.SegmentInspector;
import io.qjfs.journal.server.JournalServer;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.journal.storage.StateFile;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulatedThread;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A machine with a disk and a tmpfs that runs the production {@link JournalServer}. */
public final class JournalNode extends Node implements DurabilityStore {
  /** A running server and its event loop. */
  record Instance(JournalServer server, SimulatedThread thread) {}

  /** The storage of another machine that is configured with this server's ID. */
  private record Machine(SimulatedDisk disk, @Nullable DurabilityRecord mark) {}

  private final SimulationEnvironment environment;
  private final long maxDiskLatencyNanos;
  private SimulatedDisk disk;
  private @Nullable DurabilityRecord mark;
  private @Nullable Instance instance;
  private long diskStalledUntilNanos;
  private boolean dataLost;
  private int replacedDiskCount;
  private boolean isExcluded;
  private @Nullable Machine otherMachine;

  /** The mark predates a switch of machines, so the other disk may have voted since. */
  private boolean isMarkOutdated;

  JournalNode(String id, SimulatedCluster cluster, long maxDiskLatencyNanos) {
    super(id, cluster);
    environment = cluster.getEnvironment();
    this.maxDiskLatencyNanos = maxDiskLatencyNanos;
    disk = new SimulatedDisk(environment);
    formatDisk(disk, 0);
  }

  private static void formatDisk(SimulatedDisk disk, long lastTxid) {
    try {
      StateFile.formatDisk(
          disk,
          SimulatedCluster.CLUSTER_ID,
          lastTxid == 0
              ? PersistentState.createEmpty(0, false)
              : PersistentState.createRestored(lastTxid));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  void startServer(SimulatedProcess process) {
    SimulatedThread thread = process.createThread();
    var executors =
        new DiskExecutors(
            process.createThread(this::drawDiskLatency),
            process.createThread(this::drawDiskLatency),
            process.createThread(this::drawDiskLatency));
    var environment =
        new LogEnvironment(
            thread, disk, executors, cluster.getOptions(), cluster.getCounters(), _ -> {});
    JournalServer server =
        new JournalServer(
            new JournalMember(SimulatedCluster.CLUSTER_ID, getId(), getJournalServerIds()),
            environment,
            this);
    instance = new Instance(server, thread);
    process.addExitHandler(_ -> instance = null);
    thread.execute(server::start);
  }

  private long drawDiskLatency() {
    return Math.max(0, diskStalledUntilNanos - environment.getTimeNanos())
        + environment.getRandom().nextLong(maxDiskLatencyNanos);
  }

  @Override
  public void cutPower() {
    super.cutPower();
    mark = null;
    disk = disk.losePower();
  }

  /** Delays the disk operations that start before {@code simulationNanos}. */
  public void stallDiskUntil(long simulationNanos) {
    diskStalledUntilNanos = simulationNanos;
  }

  /** Kills the server and gives it an empty or outdated disk. The mark survives. */
  public void replaceDisk(SimulatedDisk replacement) {
    kill();
    disk = replacement;
    replacedDiskCount++;
    cluster.findCheckpointCopies().ifPresent(copies -> copies.deleteLatestCopy(this));
    dataLost = true;
  }

  /** Kills the server and moves its ID to a second machine, which is empty at first, or back. */
  public void switchMachine() {
    kill();
    Machine next =
        otherMachine == null ? new Machine(new SimulatedDisk(environment), null) : otherMachine;
    otherMachine = new Machine(disk, mark);
    disk.scheduleCrash(0, () -> {});
    replaceDisk(next.disk());
    mark = next.mark();
    isMarkOutdated = mark != null;
  }

  /** Marks a server that the operator has given up, so that its copy protects no edit. */
  public void setExcluded(boolean isExcluded) {
    this.isExcluded = isExcluded;
  }

  public boolean isExcluded() {
    return isExcluded;
  }

  /** Reboots with a disk that was formatted or, above txid 0, restored at {@code lastTxid}. */
  public void reformatDisk(long lastTxid) {
    cutPower();
    replaceDisk(new SimulatedDisk(environment));
    formatDisk(disk, lastTxid);
  }

  /** Flips a bit on the disk, whether or not the server is running. */
  public void damageDisk() {
    disk.damageFile();
    dataLost = true;
  }

  /** Kills the server and deletes one of its segment files. */
  public void deleteSegmentFile() {
    SimulatedDisk copy = disk.copyDurable();
    List<String> names =
        copy.listFiles().stream().filter(name -> name.startsWith("segment")).toList();
    if (!names.isEmpty()) {
      copy.loseFile(environment.drawElement(names));
      replaceDisk(copy);
    }
  }

  /** Returns whether this server has lost data and has not yet caught up. */
  public boolean hasLostData() {
    if (dataLost && isVoter() && !disk.isCorrupt() && !hasDamagedSegment()) {
      dataLost = false;
    }
    return dataLost;
  }

  /** Returns whether the disk itself shows a loss. */
  boolean reportsDataLost() {
    try {
      PersistentState state = StateFile.readState(disk.viewDurable());
      return state == null || state.dataLost();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether a final segment is unreadable, judging by the durable bytes. */
  public boolean hasDamagedSegment() {
    try {
      SegmentInspector.Report report = SegmentInspector.inspect(disk.viewDurable(), _ -> {});
      return report.segments().stream()
          .anyMatch(
              segment ->
                  segment.condition() == SegmentInspector.Condition.DAMAGED
                      && segment.firstTxid() <= report.state().finalTxid());
    } catch (IOException _) {
      return true;
    }
  }

  /** Returns whether the server is running and its vote counts. */
  public boolean isVoter() {
    JournalServerStatus status = getStatus();
    return status != null && status.voter() && !isMarkOutdated;
  }

  /** Called when the server has accepted a writer's stream. */
  void handleSynced() {
    isMarkOutdated = false;
  }

  /** Returns the status, or null if the server is not serving. */
  public @Nullable JournalServerStatus getStatus() {
    return instance == null ? null : instance.server().getStatus();
  }

  public int getReplacedDiskCount() {
    return replacedDiskCount;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  @Nullable Instance getInstance() {
    return instance;
  }

  @Override
  public @Nullable DurabilityRecord readRecord() {
    return mark;
  }

  @Override
  public void writeRecord(DurabilityRecord newMark) {
    mark = newMark;
  }

  @Override
  public void deleteRecord() {
    mark = null;
  }
}
