package io.qjfs.bench.scenario;

import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.JournalServerConfig;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.harness.LocalCluster;
import io.qjfs.harness.LoopbackFaults;
import io.qjfs.harness.LoopbackFaults.Port;
import io.qjfs.harness.Signal;
import java.time.Duration;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** The faults of a cluster on this machine: signals, and packet filters on the loopback device. */
final class LocalFaults implements ServerFaults {
  private static final Duration PACKET_DELAY = Duration.ofMillis(300);
  private static final List<String> ALL_PEERS = List.of(LoopbackFaults.ALL_PEERS);

  /** The source addresses of the stock clients, and of half of the fast driver's clients. */
  private static final List<String> CUT_CLIENTS = List.of("127.0.0.1/32", "127.0.200.128/25");

  private final TargetCluster cluster;
  private final LocalCluster local;
  private final LoopbackFaults network = new LoopbackFaults();

  LocalFaults(TargetCluster cluster, LocalCluster local) {
    this.cluster = cluster;
    this.local = local;
  }

  @Override
  public Runnable prepareAction(Action action, String id) {
    List<String> ids = cluster.getColocatedIds(id);
    if (EnumSet.of(Action.KILL, Action.TERMINATE, Action.KILL_ALL, Action.REBOOT)
        .contains(action)) {
      cluster.expectExit(ids);
    }
    return switch (action) {
      case KILL -> () -> local.sendSignal(id, Signal.KILL);
      case TERMINATE -> () -> local.sendSignal(id, Signal.TERM);
      case KILL_ALL -> prepareSignal(ids, Signal.KILL);
      case START -> () -> startNodes(id);
      case FREEZE -> () -> ids.forEach(nodeId -> local.sendSignal(nodeId, Signal.STOP));
      case RESUME -> () -> ids.forEach(local::resumeNode);
      case SILENCE -> prepareSilence(id);
      case REBOOT ->
          () -> {
            prepareSignal(ids, Signal.KILL).run();
            ids.forEach(local::waitForExit);
            network.removeFaults();
            startNodes(id);
          };
      case CUT_STORAGE ->
          network.prepareDrop(List.of(new Port(getServer(id).storagePort())), ALL_PEERS);
      case CUT_CLIENTS ->
          network.prepareDrop(List.of(new Port(getServer(id).clientPort())), CUT_CLIENTS);
      case DELAY -> network.prepareDelay(findPorts(cluster, id), PACKET_DELAY);
      case HEAL -> network::removeFaults;
    };
  }

  /** Lengthens the round trip to journal servers, from the next packet fault until its end. */
  void addJournalDelay(List<String> journalIds, Duration delay) {
    network.addDelay(
        cluster.getAdmin().getConfig().journalServers().stream()
            .filter(server -> journalIds.contains(server.id()))
            .map(server -> new Port(server.journalPort()))
            .toList(),
        delay);
  }

  private void startNodes(String id) {
    local.waitForExit(id);
    cluster.getColocatedIds(id).stream()
        .filter(nodeId -> !local.isRunning(nodeId))
        .forEach(local::startNode);
  }

  /** The descendants come first, so that none of them can react to the fault of the server. */
  static Stream<ProcessHandle> findProcesses(LocalCluster local, String id) {
    return ProcessHandle.of(local.getPid(id)).stream()
        .flatMap(process -> Stream.concat(process.descendants(), Stream.of(process)));
  }

  private Runnable prepareSignal(List<String> ids, Signal signal) {
    List<ProcessHandle> processes =
        ids.stream().filter(local::isRunning).flatMap(id -> findProcesses(local, id)).toList();
    return () ->
        processes.stream()
            .filter(ProcessHandle::isAlive)
            .forEach(
                signal == Signal.KILL
                    ? ProcessHandle::destroyForcibly
                    : process -> signal.sendTo(process.pid()));
  }

  /** Without the filters, the kernel still accepts connections and data for stopped processes. */
  private Runnable prepareSilence(String id) {
    Runnable stop = prepareSignal(cluster.getColocatedIds(id), Signal.STOP);
    if (!cluster.dropsPackets()) {
      return stop;
    }
    Runnable drop = network.prepareDrop(findPorts(cluster, id), ALL_PEERS);
    return () -> {
      drop.run();
      stop.run();
    };
  }

  /** Returns the ports on which the server listens, and those that send to journal servers. */
  static Collection<Port> findPorts(TargetCluster cluster, String id) {
    ClusterConfig config = cluster.getAdmin().getConfig();
    List<Long> pids = findProcesses(cluster.getLocal(), id).map(ProcessHandle::pid).toList();
    List<Integer> journalPorts =
        config.journalServers().stream().map(JournalServerConfig::journalPort).toList();
    return Stream.concat(
            LoopbackFaults.findLocalPorts(pids, journalPorts),
            config.getNamespaceServer(id).getPorts().values().stream().map(Port::new))
        .toList();
  }

  private NamespaceServerConfig getServer(String id) {
    return cluster.getAdmin().getConfig().getNamespaceServer(id);
  }
}
