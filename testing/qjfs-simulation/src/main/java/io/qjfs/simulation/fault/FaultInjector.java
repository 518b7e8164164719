package io.qjfs.simulation.fault;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;

import io.qjfs.common.JournalId;
import io.qjfs.journal.protocol.JournalIdentity;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.journal.storage.StateFile;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.NamespaceNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulatedDisk;
import io.qjfs.simulation.environment.SimulatedProcess;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Applies single faults, and keeps the number of journal servers with lost data at most f. */
public final class FaultInjector {
  /** The host names of file system clients. */
  public static final List<String> CLIENT_HOSTS = List.of("clients1", "clients2");

  /** The host names of storage nodes. */
  public static final List<String> STORAGE_HOSTS = List.of("dn1", "dn2", "dn3", "dn4");

  private final SimulatedCluster cluster;
  private final SimulationEnvironment environment;
  private final Map<JournalNode, SimulatedDisk> diskCopies = new HashMap<>();

  private final Set<JournalNode> foreignNodes = new HashSet<>();

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.environment = cluster.getEnvironment();
    for (JournalNode node : cluster.getJournalNodes()) {
      diskCopies.put(node, node.getDisk().copyDurable());
    }
  }

  void injectFault(FaultType type, Node node, long durationNanos) {
    environment.trace(
        () -> "fault %s on %s for %d us".formatted(type, node, durationNanos / MICROSECOND));
    boolean injected =
        injectCommonFault(type, node, durationNanos)
            || (node instanceof JournalNode journalNode
                && injectDiskFault(type, journalNode, durationNanos))
            || (node instanceof NamespaceNode namespaceNode
                && injectNamespaceFault(type, namespaceNode, durationNanos));
    if (injected) {
      environment.countPath("fault." + type.name().toLowerCase(Locale.ROOT));
    }
    JournalNode copied = environment.drawElement(cluster.getJournalNodes());
    if (!foreignNodes.contains(copied)) {
      diskCopies.put(copied, copied.getDisk().copyDurable());
    }
  }

  /** Cancels pending crashes and starts every node. */
  void endFaults() {
    cluster.getJournalNodes().forEach(node -> node.getDisk().scheduleCrash(0, () -> {}));
    emptyRefusedDisks();
    cluster.getNodes().forEach(Node::start);
  }

  /**
   * An old disk can hold the ID of an interrupted first start. It is then refused like the disk of
   * another format, until the operator empties it.
   */
  private void emptyRefusedDisks() {
    List<JournalNode> servers = cluster.getJournalNodes();
    if (servers.stream().flatMap(server -> findStoredId(server).stream()).distinct().count() > 1) {
      List<JournalId> currentIds =
          servers.stream()
              .filter(server -> !server.hasLostData())
              .flatMap(server -> findStoredId(server).stream())
              .toList();
      servers.stream()
          .filter(server -> findStoredId(server).filter(id -> !currentIds.contains(id)).isPresent())
          .forEach(server -> server.replaceDisk(new SimulatedDisk(environment)));
    }
  }

  private static Optional<JournalId> findStoredId(JournalNode server) {
    try {
      return Optional.ofNullable(StateFile.readState(server.getDisk()))
          .map(PersistentState::identity)
          .map(JournalIdentity::journalId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean injectCommonFault(FaultType type, Node node, long durationNanos) {
    switch (type) {
      case KILL, POWER_LOSS -> restartNode(node, type == FaultType.POWER_LOSS, durationNanos);
      case KILL_ALL, POWER_LOSS_ALL -> {
        for (Node each :
            environment.drawBoolean(0.5) ? cluster.getNodes() : cluster.getJournalNodes()) {
          restartNode(
              each,
              type == FaultType.POWER_LOSS_ALL,
              environment.getRandom().nextLong(durationNanos / 2 + 1));
        }
      }
      case PAUSE -> pauseNode(node, durationNanos);
      case SUSPEND -> {
        pauseNode(node, durationNanos);
        changeClockRate(node, 0, durationNanos);
        if (node instanceof NamespaceNode server) {
          server.pauseWatchdogUntil(environment.getTimeNanos() + durationNanos);
        }
      }
      case STOPPED_CLOCK -> changeClockRate(node, 0, durationNanos);
      case FAST_CLOCK -> changeClockRate(node, 20, durationNanos / 4);
      case DELAYED_PACKETS ->
          cluster
              .getNetwork()
              .delayHost(
                  node.getId(),
                  environment.getRandom().nextLong(350 * MILLISECOND),
                  environment.getTimeNanos() + durationNanos);
      case ISOLATION -> partitionNodes(List.of(node), false, durationNanos);
      case PARTITION, ONE_WAY_PARTITION -> {
        List<Node> side =
            cluster.getNodes().stream().filter(_ -> environment.drawBoolean(0.5)).toList();
        partitionNodes(side, type == FaultType.ONE_WAY_PARTITION, durationNanos);
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  private boolean injectDiskFault(FaultType type, JournalNode node, long durationNanos) {
    long untilNanos = environment.getTimeNanos() + durationNanos;
    switch (type) {
      case FULL_DISK -> node.getDisk().setFullUntil(untilNanos);
      case FAILING_SYNC -> node.getDisk().setFailingUntil(untilNanos);
      case STALLED_DISK -> node.stallDiskUntil(untilNanos);
      case CRASH_AT_DISK_OPERATION -> scheduleCrash(node, durationNanos);
      default -> {
        return mayLoseData(type, node) && injectDataLoss(type, node, durationNanos);
      }
    }
    return true;
  }

  private void scheduleCrash(JournalNode node, long downtimeNanos) {
    node.getDisk()
        .scheduleCrash(
            (int) environment.drawLogUniform(1, 30),
            () -> {
              restartNode(node, environment.drawBoolean(0.5), downtimeNanos);
              if (environment.drawBoolean(0.3)) {
                // The next operations are those of the recovery.
                scheduleCrash(node, downtimeNanos);
              }
            });
  }

  private boolean mayLoseData(FaultType type, JournalNode node) {
    return !foreignNodes.contains(node)
        && cluster.getMemberLists().permitsDataLoss(node, type == FaultType.EMPTY_DISK);
  }

  private boolean injectDataLoss(FaultType type, JournalNode node, long durationNanos) {
    switch (type) {
      case EMPTY_DISK -> node.replaceDisk(new SimulatedDisk(environment));
      case OLD_DISK -> node.replaceDisk(Objects.requireNonNull(diskCopies.get(node)).copyDurable());
      case SWITCHED_MACHINE -> node.switchMachine();
      case FORMATTED_DISK -> node.reformatDisk(0);
      case FOREIGN_DISK -> {
        if (!cluster.getJournalNodes().stream().allMatch(JournalNode::isVoter)) {
          return false;
        }
        attachForeignDisk(node, durationNanos);
        return true;
      }
      case FLIPPED_BIT -> node.damageDisk();
      case DELETED_SEGMENT -> node.deleteSegmentFile();
      default -> {
        return false;
      }
    }
    if (node.getProcess() == null || environment.drawBoolean(0.5)) {
      restartNode(node, environment.drawBoolean(0.5), durationNanos);
    }
    return true;
  }

  /** The server is refused until the operator empties its disk, after {@code durationNanos}. */
  private void attachForeignDisk(JournalNode node, long durationNanos) {
    foreignNodes.add(node);
    node.replaceDisk(ForeignDisks.createDisk(cluster));
    node.start();
    environment.schedule(
        durationNanos,
        () -> {
          foreignNodes.remove(node);
          node.replaceDisk(new SimulatedDisk(environment));
          node.start();
        });
  }

  private boolean injectNamespaceFault(FaultType type, NamespaceNode node, long durationNanos) {
    long untilNanos = environment.getTimeNanos() + durationNanos;
    switch (type) {
      case PAUSE_WITH_RESETS -> pauseWithResets(node, durationNanos);
      case STALLED_SEQUENCER -> node.stallSequencerUntil(untilNanos);
      case HANDOVER -> node.callClient(client -> client.handOver(null));
      case STORAGE_PARTITION ->
          STORAGE_HOSTS.forEach(
              host -> cluster.getNetwork().blockRoute(host, node.getId(), untilNanos));
      case CLIENT_PARTITION -> {
        List<String> hosts =
            environment.drawBoolean(0.5)
                ? CLIENT_HOSTS
                : List.of(environment.drawElement(STORAGE_HOSTS));
        partitionHosts(node, hosts, untilNanos);
      }
      case PARTIAL_CLIENT_PARTITION ->
          partitionHosts(node, List.of(environment.drawElement(CLIENT_HOSTS)), untilNanos);
      case EMPTY_DISK -> {
        restartNode(node, true, durationNanos);
        cluster.getWorkload().wipeServer(node);
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Blocks the replies of {@code node} to {@code hosts}, and possibly their requests. */
  private void partitionHosts(Node node, List<String> hosts, long untilNanos) {
    boolean blocksRequests = environment.drawBoolean(0.5);
    for (String host : hosts) {
      cluster.getNetwork().blockRoute(node.getId(), host, untilNanos);
      if (blocksRequests) {
        cluster.getNetwork().blockRoute(host, node.getId(), untilNanos);
      }
    }
  }

  private void restartNode(Node node, boolean powerLoss, long downtimeNanos) {
    if (powerLoss) {
      node.cutPower();
    } else {
      node.kill();
    }
    environment.schedule(downtimeNanos, node::start);
  }

  private void pauseNode(Node node, long durationNanos) {
    SimulatedProcess process = node.getProcess();
    if (process != null) {
      process.pauseUntil(environment.getTimeNanos() + durationNanos);
    }
  }

  /** The watchdog's resets can begin or end after the process has resumed. */
  private void pauseWithResets(Node node, long durationNanos) {
    pauseNode(node, durationNanos);
    SimulatedProcess process = node.getProcess();
    if (process != null) {
      long delayNanos = environment.drawLogUniform(MILLISECOND, 500 * MILLISECOND);
      environment.schedule(Math.min(delayNanos, durationNanos), process::resetConnections);
    }
  }

  private void changeClockRate(Node node, double rate, long durationNanos) {
    SimulatedProcess process = node.getProcess();
    if (process != null) {
      process.setClockRate(rate);
      environment.schedule(durationNanos, () -> process.setClockRate(1));
    }
  }

  private void partitionNodes(List<Node> side, boolean oneWay, long durationNanos) {
    long untilNanos = environment.getTimeNanos() + durationNanos;
    List<Node> otherSide = cluster.getNodes();
    otherSide.removeAll(side);
    for (Node source : side) {
      for (Node target : otherSide) {
        cluster.getNetwork().blockRoute(source.getId(), target.getId(), untilNanos);
        if (!oneWay) {
          cluster.getNetwork().blockRoute(target.getId(), source.getId(), untilNanos);
        }
      }
    }
  }
}
