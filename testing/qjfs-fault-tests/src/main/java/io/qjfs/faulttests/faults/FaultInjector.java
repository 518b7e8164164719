package io.qjfs.faulttests.faults;

import static io.qjfs.harness.ClusterNetwork.CLIENTS;
import static io.qjfs.harness.DiskFaults.NO_ERROR;

import io.qjfs.harness.ClusterNetwork;
import io.qjfs.harness.DiskFaults;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Injects faults at random nodes. Half of those with one target affect {@code activeId}. */
public record FaultInjector(FaultCluster cluster, RandomGenerator random, String activeId) {
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration ISOLATION_DURATION = Duration.ofSeconds(2);
  private static final Duration NETWORK_DELAY = Duration.ofMillis(150);
  private static final Duration REPLY_LOSS_DURATION = Duration.ofMillis(100);
  private static final int SHORT_FREEZE_COUNT = 10;
  private static final int MAX_SHORT_FREEZE_MILLIS = 80;

  /** Injects one fault and returns a description of its targets. */
  public String injectFault(FaultType type) throws IOException {
    String server = random.nextBoolean() ? activeId : chooseElement(cluster.getServerIds());
    String node = random.nextInt(10) == 0 ? ClusterNetwork.STORAGE : server;
    return switch (type) {
      case KILL -> killNodes(List.of(node));
      case KILL_ALL -> killNodes(cluster.getNodeIds());
      case TERMINATE -> {
        cluster.terminateNode(server);
        yield server;
      }
      case REBOOT -> {
        List<String> ids = chooseSubset(cluster.getServerIds(), 1);
        cluster.rebootNodes(ids);
        yield ids.toString();
      }
      case FREEZE -> {
        cluster.freezeNode(node);
        yield node;
      }
      case FREEZE_JVM -> {
        String id = chooseNamespaceServer();
        cluster.freezeJvm(id);
        yield id;
      }
      case SHORT_FREEZES -> repeatShortFreezes(chooseNamespaceServer());
      case HANDOVER -> requestHandover();
      case PARTITION -> {
        List<String> peers = chooseSubset(getPeers(server), 2);
        cluster.getNetwork().partitionNode(server, peers);
        yield server + " from " + peers;
      }
      case ONE_WAY_PARTITION -> blockOneDirection(server);
      case ISOLATED_ACTIVE -> isolateActive();
      case STORAGE_PARTITION -> {
        cluster.getNetwork().partitionNode(activeId, List.of(ClusterNetwork.STORAGE));
        Polling.sleepFor(
            cluster
                .getConfig()
                .storage()
                .heartbeatInterval()
                .multipliedBy(2)
                .plus(ISOLATION_DURATION));
        yield activeId;
      }
      case CLIENT_PARTITION -> {
        cluster.getNetwork().partitionNode(activeId, List.of(CLIENTS));
        Polling.sleepFor(ISOLATION_DURATION);
        yield activeId;
      }
      case SLOW_NETWORK -> {
        cluster.getNetwork().delayTraffic(server, NETWORK_DELAY);
        Polling.sleepFor(ISOLATION_DURATION);
        yield server;
      }
      case LOST_REPLIES -> {
        cluster.getNetwork().blockTraffic(activeId, CLIENTS);
        Polling.sleepFor(REPLY_LOSS_DURATION);
        cluster.getNetwork().resetConnections(CLIENTS);
        yield activeId;
      }
      case RESET -> {
        cluster.getNetwork().resetConnections(server);
        yield server;
      }
      case QUORUM_LOSS -> removeQuorum();
      case SLOW_DISK -> setDiskFaults(random.nextInt(50, 500), NO_ERROR, NO_ERROR);
      case FAILING_DISK -> setDiskFaults(0, DiskFaults.EIO, NO_ERROR);
      case FULL_DISK -> setDiskFaults(0, NO_ERROR, DiskFaults.ENOSPC);
      case WIPE, OLD_DISK, BIT_FLIP, TORN_TAIL -> damageDisks(type);
    };
  }

  /** Returns the elements in random order. */
  public <T> List<T> shuffleElements(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private String killNodes(List<String> ids) {
    return String.join(", ", ids) + (cluster.killNodesOrJvms(ids) ? " (JVM only)" : "");
  }

  private String chooseNamespaceServer() {
    return random.nextBoolean() ? activeId : chooseElement(cluster.getNamespaceIds());
  }

  private String repeatShortFreezes(String id) {
    for (int count = 0; count < SHORT_FREEZE_COUNT; count++) {
      cluster.freezeJvm(id);
      Polling.sleepFor(Duration.ofMillis(random.nextInt(MAX_SHORT_FREEZE_MILLIS)));
      cluster.resumeNode(id);
      Polling.sleepFor(Duration.ofMillis(random.nextInt(MAX_SHORT_FREEZE_MILLIS)));
    }
    return id;
  }

  private String requestHandover() {
    try {
      return activeId
          + " "
          + cluster.getProbe().callServer(activeId, "/failover", HANDOVER_TIMEOUT);
    } catch (IOException e) {
      // Another fault may have stopped the active or its standby.
      return activeId + " did not hand over: " + e.getMessage();
    }
  }

  /** The last appends arrive without an acknowledgement, so the successor may commit them. */
  private String isolateActive() {
    cluster.getJournalIds().forEach(id -> cluster.getNetwork().blockTraffic(id, activeId));
    Polling.sleepFor(REPLY_LOSS_DURATION);
    cluster.getNetwork().partitionNode(activeId, cluster.getJournalIds());
    Polling.sleepFor(ISOLATION_DURATION);
    return activeId;
  }

  private String blockOneDirection(String server) {
    boolean blocksSending = random.nextBoolean();
    List<String> peers = chooseSubset(getPeers(server), 2);
    for (String peer : peers) {
      cluster
          .getNetwork()
          .blockTraffic(blocksSending ? server : peer, blocksSending ? peer : server);
    }
    return server + (blocksSending ? " cannot send to " : " cannot receive from ") + peers;
  }

  private String removeQuorum() {
    List<String> descriptions = new ArrayList<>();
    for (String id : chooseSubset(cluster.getJournalIds(), getToleratedFailureCount() + 1)) {
      switch (random.nextInt(3)) {
        case 0 -> descriptions.add(killNodes(List.of(id)) + " killed");
        case 1 -> {
          cluster.freezeNode(id);
          descriptions.add(id + " frozen");
        }
        default -> {
          cluster.getNetwork().partitionNode(id, cluster.getNamespaceIds());
          descriptions.add(id + " isolated");
        }
      }
    }
    return String.join(", ", descriptions);
  }

  private String setDiskFaults(int syncDelayMillis, int syncError, int writeError) {
    List<String> ids = shuffleElements(cluster.getServerIds()).subList(0, random.nextInt(1, 3));
    ids.forEach(
        id -> cluster.setDiskFaults(id, Duration.ofMillis(syncDelayMillis), syncError, writeError));
    return String.join(", ", ids);
  }

  /** Damages as many servers as the promises allow, so the cluster must have been healthy. */
  private String damageDisks(FaultType type) throws IOException {
    List<String> candidates =
        shuffleElements(
            type == FaultType.TORN_TAIL ? cluster.getJournalIds() : cluster.getServerIds());
    if (type == FaultType.OLD_DISK && random.nextInt(3) > 0) {
      candidates.sort(
          (first, second) ->
              Boolean.compare(cluster.hasSavedDisk(second), cluster.hasSavedDisk(first)));
    }
    List<String> descriptions = new ArrayList<>();
    for (String id : candidates.subList(0, getToleratedFailureCount())) {
      boolean reboots = random.nextBoolean();
      cluster.killNodes(List.of(id));
      if (reboots) {
        cluster.rebootNodes(List.of(id));
      }
      descriptions.add("%s (%s, reboot=%s)".formatted(id, damageDisk(type, id), reboots));
    }
    return String.join(", ", descriptions);
  }

  private String damageDisk(FaultType type, String id) throws IOException {
    Path dataDirectory = cluster.getProcesses().getDataDirectory(id);
    if (type == FaultType.BIT_FLIP) {
      return DiskDamage.flipBit(chooseElement(DiskDamage.listFiles(dataDirectory, "")), random);
    }
    if (type == FaultType.TORN_TAIL) {
      return DiskDamage.tearTail(dataDirectory, random);
    }
    if (type == FaultType.WIPE) {
      cluster.wipeDisk(id);
      return "deleted";
    }
    if (cluster.hasSavedDisk(id)) {
      cluster.restoreDisk(id);
      return "copy restored";
    }
    cluster.saveDisk(id);
    return "copy saved";
  }

  private List<String> getPeers(String id) {
    return Stream.concat(cluster.getNodeIds().stream(), Stream.of(CLIENTS))
        .filter(peer -> !peer.equals(id))
        .toList();
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private List<String> chooseSubset(List<String> ids, int minimumSize) {
    return shuffleElements(ids).subList(0, random.nextInt(minimumSize, ids.size() + 1));
  }

  private int getToleratedFailureCount() {
    return cluster.getJournalIds().size() / 2;
  }
}
