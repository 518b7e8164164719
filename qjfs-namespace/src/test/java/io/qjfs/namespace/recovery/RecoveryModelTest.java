package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.lease.BlockedRecovery;
import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.namespace.recovery.ModelReplica.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.junit.jupiter.api.Test;

/**
 * Lease recoveries and truncations under seeded faults of DataNodes and servers. The property
 * {@code qjfs.recovery.seeds} raises the number of seeds, and {@code qjfs.recovery.firstSeed} skips
 * the first ones.
 */
class RecoveryModelTest {
  private static final int SEED_COUNT = Integer.getInteger("qjfs.recovery.seeds", 150);
  private static final int FILE_COUNT = 10;
  private static final int FAULT_SECONDS = 90;

  /** A registration, a report, and two attempts that each wait for a silent node. */
  private static final long PROMPT_RECOVERY_MILLIS = 30_000;

  private enum Fault {
    FREEZE,
    STOP,
    POWER_LOSS,
    REPLICA_LOSS,
    DISK_REPLACEMENT,
    SLOW_COMMANDS,
    LOST_RESULTS,
    FAILOVER,
    STANDBY_RESTART
  }

  @Test
  void recoveriesKeepSyncedBytesAndEnd() {
    runTrials(false);
  }

  @Test
  void recoveriesKeepBytesOfAllClientsAlthoughFinalizedReplicasShrink() {
    runTrials(true);
  }

  private static void runTrials(boolean isExtended) {
    for (int seed = Integer.getInteger("qjfs.recovery.firstSeed", 0); seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      try (ModelCluster cluster = new ModelCluster(4, random)) {
        new Trial(cluster, random, isExtended).runTrial();
      } catch (Exception | AssertionError e) {
        throw new AssertionError("seed=" + seed + ": " + e.getMessage(), e);
      }
    }
  }

  private static final class Trial {
    private final ModelCluster cluster;
    private final Random random;
    private final List<ModelFile> files = new ArrayList<>();
    private final Map<ModelFile, Long> recoveryStartMillis = new LinkedHashMap<>();
    private final Map<ModelFile, Long> finalLengths = new HashMap<>();
    private final Map<ModelDataNode, Long> lastFaultMillis = new HashMap<>();
    private final Set<ModelDataNode> replacedNodes = new HashSet<>();

    /** Adds the writers of HBase and Go, and power failures that shorten finalized replicas. */
    private final boolean isExtended;

    /** Finalized before their node restarted, so possibly shortened. */
    private final Set<ModelReplica> unprovenReplicas = new HashSet<>();

    Trial(ModelCluster cluster, Random random, boolean isExtended) {
      this.isExtended = isExtended;
      this.cluster = cluster;
      this.random = random;
    }

    void runTrial() throws Exception {
      for (int index = 0; index < FILE_COUNT; index++) {
        files.add(new ModelFile(cluster, "/" + index, Math.min(3, 1 + random.nextInt(6))));
        writeFile(files.getLast());
      }
      for (int second = 0; second < FAULT_SECONDS; second++) {
        ModelDataNode node = chooseElement(cluster.nodes);
        if (random.nextInt(4) == 0) {
          injectFault(chooseElement(List.of(Fault.values())), node);
        } else if (random.nextInt(4) == 0) {
          node.status = Status.RUNNING;
        }
        if (random.nextInt(4) == 0) {
          startRecovery(chooseElement(files));
        }
        advanceAndCheck();
      }
      cluster.endNodeFaults();
      for (int second = 0; second < 200 && !recoveryStartMillis.isEmpty(); second++) {
        advanceAndCheck();
      }
      forceRemainingRecoveries();
    }

    private <T> T chooseElement(List<T> elements) {
      return elements.get(random.nextInt(elements.size()));
    }

    /** Writes until the writer dies at a random step, or has closed the file. */
    private void writeFile(ModelFile file) throws Exception {
      if (isWriterDead()) {
        return;
      }
      file.createReplicas();
      if (isExtended && random.nextInt(3) > 0) {
        writeWithoutJournaling(file);
        return;
      }
      while (!isWriterDead()) {
        file.syncBytes(file.syncedLength + 100);
        file.journalLength(file.syncedLength);
        file.syncBytes(file.syncedLength + random.nextInt(1000));
        int action = random.nextInt(6);
        if (action < 3) {
          abandonPipeline(file, action == 0);
          return;
        }
        if (action == 3) {
          file.setUpPipeline(file.pipeline.subList(0, Math.max(1, file.pipeline.size() - 1)));
        } else if (!tryCloseAndAppend(file)) {
          return;
        }
        if (isWriterDead()) {
          return;
        }
        file.updatePipeline();
      }
    }

    /** Go appends without a new stamp, HBase exceeds the block size, and neither calls fsync. */
    private void writeWithoutJournaling(ModelFile file) throws Exception {
      while (!isWriterDead()) {
        boolean isOversized = random.nextInt(5) == 0;
        file.syncBytes(
            file.syncedLength + 1 + (isOversized ? ModelFile.BLOCK_SIZE : random.nextInt(1000)));
        if (random.nextBoolean()) {
          abandonPipeline(file, random.nextBoolean());
          return;
        }
        file.closeFile();
        if (isOversized || isWriterDead()) {
          return;
        }
        file.reopenFile();
        if (random.nextBoolean()) {
          chooseElement(cluster.nodes).receiveCopy(file.blockId, file.getReplica(0));
        }
        if (isWriterDead()) {
          return;
        }
        file.reopenReplicas();
      }
    }

    private boolean isWriterDead() {
      return random.nextInt(8) == 0;
    }

    private boolean tryCloseAndAppend(ModelFile file) throws Exception {
      file.closeFile();
      if (random.nextBoolean()) {
        return false;
      }
      file.reopenFile();
      if (isWriterDead()) {
        return false;
      }
      file.setUpPipeline(file.pipeline);
      return true;
    }

    private void abandonPipeline(ModelFile file, boolean isFinalizing) {
      for (int index = 0; index < file.pipeline.size(); index++) {
        if (!isFinalizing) {
          file.getReplica(index).length += random.nextInt(2);
        } else if (random.nextBoolean()) {
          file.finalizeReplica(index);
        }
      }
    }

    private void injectFault(Fault fault, ModelDataNode node) {
      switch (fault) {
        case FREEZE -> node.status = Status.FROZEN;
        case STOP -> node.stopProcess();
        case POWER_LOSS ->
            cluster.nodes.stream().filter(_ -> random.nextInt(3) > 0).forEach(this::cutPower);
        case REPLICA_LOSS -> {
          node.stopProcess();
          node.replicas.keySet().removeIf(_ -> random.nextBoolean());
        }
        case DISK_REPLACEMENT -> {
          node.replaceDisk();
          replacedNodes.add(node);
        }
        case SLOW_COMMANDS -> node.commandDelayMillis = random.nextInt(60_000);
        case LOST_RESULTS -> node.losesRecoveryResults = true;
        case FAILOVER -> {
          cluster.failOver();
          cluster.nodes.forEach(
              other -> lastFaultMillis.merge(other, cluster.getTimeMillis(), Math::max));
        }
        case STANDBY_RESTART -> cluster.restartStandby();
      }
      cluster.nodes.forEach(
          other -> other.isStarting |= isExtended && other.status == Status.STOPPED);
      cluster.nodes.stream()
          .filter(other -> other.status == Status.STOPPED)
          .flatMap(other -> other.replicas.values().stream())
          .filter(replica -> replica.state == State.FINALIZED)
          .forEach(unprovenReplicas::add);
    }

    private void cutPower(ModelDataNode node) {
      node.stopProcess();
      node.replicas.forEach(
          (blockId, replica) -> {
            if (replica.state == State.AWAITING_RECOVERY && random.nextBoolean()) {
              node.shortenReplica(blockId, random.nextLong(replica.length + 1));
            }
          });
      for (ModelFile file : files) {
        ModelReplica replica = node.replicas.get(file.blockId);
        if (isExtended
            && replica != null
            && cluster.getActive().hasUnfixedLength(file.path)
            && random.nextBoolean()) {
          node.shortenReplica(file.blockId, random.nextLong(replica.length + 1));
        }
      }
    }

    private void startRecovery(ModelFile file) throws Exception {
      if (!file.isClosed()) {
        file.recoverLease();
      } else if (file.getSurvivingLength() > 1
          && !cluster.getActive().blocks.isMissing(file.blockId)) {
        long length = random.nextLong(1, file.getSurvivingLength());
        file.pipeline = List.of();
        file.truncateFile(length);
        finalLengths.put(file, length);
      } else {
        return;
      }
      recoveryStartMillis.putIfAbsent(file, cluster.getTimeMillis());
    }

    private void advanceAndCheck() throws Exception {
      cluster.advanceSeconds(1);
      for (ModelDataNode node : cluster.nodes) {
        if (node.commandDelayMillis > 0 || node.losesRecoveryResults) {
          // The timeout of its commands has grown, so no prompt recovery is expected from it.
          lastFaultMillis.put(node, Long.MAX_VALUE);
        } else if (node.status != Status.RUNNING) {
          lastFaultMillis.merge(node, cluster.getTimeMillis(), Math::max);
        }
      }
      for (ModelFile file : files) {
        if (recoveryStartMillis.containsKey(file)) {
          checkRecovery(file);
        }
        if (random.nextInt(4) == 0) {
          checkRead(file);
        }
      }
    }

    private void checkRecovery(ModelFile file) throws Exception {
      if (file.isClosed()) {
        recoveryStartMillis.remove(file);
        finalLengths.putIfAbsent(file, file.getLength());
        assertThat(file.getLength())
            .as("recovered length of %s", file.path)
            .isGreaterThanOrEqualTo(Math.max(file.getSurvivingLength(), file.journaledLength))
            .isEqualTo(finalLengths.get(file));
        file.excludeOutdatedReplicas();
        return;
      }
      // A replica that this recovery finalizes later was not intact from its start.
      file.pipeline = file.pipeline.stream().filter(file::hasIntactReplica).toList();
      for (ModelDataNode node : file.pipeline) {
        if (file.syncedLength > 0 && !unprovenReplicas.contains(node.replicas.get(file.blockId))) {
          long sinceMillis =
              Math.max(recoveryStartMillis.get(file), lastFaultMillis.getOrDefault(node, 0L));
          assertThat(cluster.getTimeMillis() - sinceMillis)
              .as(
                  () ->
                      "duration with a responsive holder: "
                          + cluster.getActive().listBlockedRecoveries(file.path))
              .isLessThan(PROMPT_RECOVERY_MILLIS);
        }
      }
    }

    private void checkRead(ModelFile file) throws Exception {
      long length = file.readLength();
      if (length == ModelFile.READ_FAILURE) {
        return;
      }
      assertThat(length)
          .as("bytes read from %s", file.path)
          .isGreaterThanOrEqualTo(file.getSurvivingLength());
      if (!finalLengths.containsKey(file)) {
        return;
      }
      assertThat(length).as("bytes read from %s", file.path).isEqualTo(finalLengths.get(file));
      LocatedBlockProto block = file.getLocations().getLastBlock();
      for (ModelDataNode node : file.getNodes(block)) {
        ModelReplica replica = node.replicas.get(file.blockId);
        // No server can know what a power failure has done to a node that has not started again.
        if (replica != null && !node.isStarting && !block.getCorrupt() && file.isClosed()) {
          assertThat(List.of(replica.generationStamp, replica.length))
              .as("stamp and length at a location of %s", file.path)
              .containsExactly(block.getB().getGenerationStamp(), length);
        }
      }
    }

    private static boolean isListedAsAbsent(ModelDataNode node, BlockedRecovery blocked) {
      return blocked.reason().matches(".*" + node.hostName + "/\\S+ \\(absent\\).*");
    }

    /**
     * With every node running, only a replaced disk or the loss of journaled bytes may need the
     * operator.
     */
    private void forceRemainingRecoveries() throws Exception {
      for (ModelFile file : recoveryStartMillis.keySet()) {
        BlockedRecovery blocked = cluster.getActive().listBlockedRecoveries(file.path).getFirst();
        if (replacedNodes.stream().noneMatch(node -> isListedAsAbsent(node, blocked))) {
          assertThat(file.getSurvivingLength())
              .as("%s", blocked)
              .isLessThan(blocked.journaledLength());
        }
        cluster.getActive().blocks.findRecoveries().forceRecovery(file.blockId);
      }
      cluster.advanceSeconds(recoveryStartMillis.isEmpty() ? 0 : 30);
      for (ModelFile file : recoveryStartMillis.keySet()) {
        assertThat(file.isClosed()).as("%s is closed after a forced recovery", file.path).isTrue();
        assertThat(file.getLength())
            .as("forced length of %s", file.path)
            .isGreaterThanOrEqualTo(file.getSurvivingLength());
      }
    }
  }
}
