package io.qjfs.simulation.cluster;

import io.qjfs.simulation.environment.SimulatedProcess;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A machine that runs at most one server process at a time. */
public abstract class Node {
  private final String id;
  final SimulatedCluster cluster;
  private @Nullable SimulatedProcess process;
  private @Nullable List<String> configuredJournalIds;

  Node(String id, SimulatedCluster cluster) {
    this.id = id;
    this.cluster = cluster;
  }

  public String getId() {
    return id;
  }

  /** Edits {@code journal-servers} in this machine's configuration file, for the next start. */
  public void setJournalServerIds(List<String> ids) {
    configuredJournalIds = ids;
  }

  List<String> getJournalServerIds() {
    return configuredJournalIds != null
        ? configuredJournalIds
        : cluster.getMemberLists().getInitial().memberIds();
  }

  /** Returns the running process, or null. */
  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /** Starts the server unless it is running. */
  public final void start() {
    if (process == null) {
      cluster.getEnvironment().trace(() -> id + " starts");
      process = new SimulatedProcess(cluster.getEnvironment());
      startServer(process);
    }
  }

  abstract void startServer(SimulatedProcess newProcess);

  /** Sends SIGKILL: sockets close, and the page cache and tmpfs survive. */
  public void kill() {
    stopProcess(true);
  }

  /** Cuts the power: peers notice nothing, and the page cache and tmpfs are lost. */
  public void cutPower() {
    stopProcess(false);
  }

  private void stopProcess(boolean closeSockets) {
    cluster.getEnvironment().trace(() -> id + (closeSockets ? " is killed" : " loses power"));
    if (process != null) {
      process.kill(closeSockets);
      process = null;
    }
  }

  @Override
  public String toString() {
    return id;
  }
}
