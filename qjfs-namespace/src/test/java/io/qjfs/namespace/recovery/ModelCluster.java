package io.qjfs.namespace.recovery;

import io.qjfs.common.Epochs;
import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.namespace.request.NotReadyException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;

/** Two servers and some DataNodes on a manual clock. The standby replays with a random lag. */
final class ModelCluster implements AutoCloseable {
  static final int STEP_MILLIS = 100;

  interface ClientCall {
    void run() throws Exception;
  }

  final List<ModelDataNode> nodes = new ArrayList<>();
  boolean runsBackgroundChanges = true;
  private final List<ByteBuffer> journal = new ArrayList<>();

  /** The active is first. */
  private final List<ModelServer> servers = new ArrayList<>();

  private final Random random;
  private long timeMillis;
  private long epoch;
  private long incarnation;

  ModelCluster(int nodeCount, Random random) {
    this.random = random;
    for (int index = 0; index < nodeCount; index++) {
      int firstHeartbeatMillis = random.nextInt(ModelDataNode.HEARTBEAT_MILLIS);
      nodes.add(new ModelDataNode("node" + index, firstHeartbeatMillis, this::getNode));
    }
    servers.addAll(List.of(createServer(), createServer()));
    getActive().becomeActive(++epoch);
    advanceSeconds(4);
  }

  private ModelServer createServer() {
    return new ModelServer(journal, () -> TimeUnit.MILLISECONDS.toNanos(timeMillis), random);
  }

  ModelServer getActive() {
    return servers.getFirst();
  }

  long getTimeMillis() {
    return timeMillis;
  }

  /** Returns the node at the address of {@code location}, whatever its UUID. */
  ModelDataNode getNode(DatanodeInfoProto location) {
    return nodes.stream()
        .filter(node -> node.getId().getHostName().equals(location.getId().getHostName()))
        .findAny()
        .orElseThrow();
  }

  void failOver() {
    getActive().becomeStandby();
    Collections.reverse(servers);
    getActive().becomeActive(++epoch);
    getActive().setIncarnation(incarnation);
  }

  ModelServer getStandby() {
    return servers.getLast();
  }

  int getEditCount() {
    return journal.size();
  }

  List<ByteBuffer> createBackup() {
    return List.copyOf(journal);
  }

  void restoreBackup(List<ByteBuffer> backup) {
    journal.clear();
    journal.addAll(backup);
    rollBack(backup.size());
  }

  /** Restarts all processes with the first {@code editCount} edits, in a new incarnation. */
  void rollBack(int editCount) {
    beginRollback(editCount);
    advanceSeconds(40);
  }

  /** Like {@link #rollBack}, but returns before the nodes register. */
  void beginRollback(int editCount) {
    nodes.forEach(ModelDataNode::stopProcess);
    endNodeFaults();
    forceClaim(editCount);
  }

  /** Like {@link #beginRollback}, but restarts no node. */
  void forceClaim(int editCount) {
    journal.subList(editCount, journal.size()).clear();
    close();
    servers.replaceAll(_ -> createServer());
    getActive().becomeActive(++epoch);
    incarnation += Epochs.MIN_STRIDE + 1;
    getActive().beginIncarnation(incarnation);
  }

  void restartStandby() {
    servers.set(1, createServer()).close();
  }

  void runStep() {
    timeMillis += STEP_MILLIS;
    if (random.nextInt(20) == 0) {
      servers.getLast().replayJournal();
    }
    servers.forEach(server -> server.blocks.runMaintenance());
    if (runsBackgroundChanges) {
      getActive().runBackgroundChanges(STEP_MILLIS);
    }
    nodes.forEach(node -> node.runStep(servers, timeMillis));
  }

  void advanceSeconds(int seconds) {
    for (int step = 0; step < seconds * 1000 / STEP_MILLIS; step++) {
      runStep();
    }
  }

  /** Repeats {@code call} while the active defers it, for up to 10 s, as a real server does. */
  void runDeferrableCall(ClientCall call) throws Exception {
    for (int waitedMillis = 0; waitedMillis < 10_000; waitedMillis += STEP_MILLIS) {
      getActive().allowWaiting(Duration.ofMillis(waitedMillis));
      try {
        call.run();
        return;
      } catch (NotReadyException _) {
        runStep();
      } finally {
        getActive().forbidWaiting();
      }
    }
    call.run();
  }

  void endNodeFaults() {
    for (ModelDataNode node : nodes) {
      node.status = Status.RUNNING;
      node.commandDelayMillis = 0;
      node.losesRecoveryResults = false;
    }
  }

  @Override
  public void close() {
    servers.forEach(ModelServer::close);
  }
}
