package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.recovery.ModelDataNode.Status;
import io.qjfs.namespace.recovery.ModelReplica.State;
import io.qjfs.store.inode.NamespaceView;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded restores and forced claims that lose the close of a file, after its replicas have moved.
 * No read and no recovery may lose a byte that was synced before the lost edits.
 */
class RestoredOpenFileModelTest {
  private static final int SEED_COUNT = Integer.getInteger("qjfs.fuzz.seeds", 300);
  private static final int NODE_COUNT = 7;

  private ModelCluster cluster;
  private Random random;
  private ModelFile file;
  private long minLength;

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void recoveredFileHasItsSyncedBytes(int seed) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    cluster = new ModelCluster(NODE_COUNT, random);
    writeOpenFile();
    int editCount = cluster.getEditCount();
    minLength = file.syncedLength;
    file.syncBytes(minLength + 50 * random.nextInt(2));
    file.closeFile();
    int movedCount =
        random.nextBoolean() ? file.pipeline.size() : random.nextInt(file.pipeline.size());
    file.moveReplicas(file.pipeline.subList(0, movedCount));
    if (movedCount < file.pipeline.size() && random.nextBoolean()) {
      addReplicaThatMissedARecovery();
    }

    rollBack(editCount);
    runCheckedSteps(random.nextInt(600));
    file.recoverLease();
    runCheckedSteps(random.nextInt(600));
    if (random.nextBoolean()) {
      cluster.failOver();
    }
    cluster.endNodeFaults();
    runCheckedSteps(600);

    assertThat(file.isClosed()).as("closed").isTrue();
    assertThat(file.getLength()).as("recovered length").isEqualTo(file.syncedLength);
    assertThat(file.getNodes(file.getLocations().getLastBlock()))
        .isNotEmpty()
        .allMatch(node -> node.replicas.get(file.blockId).length == file.syncedLength);
  }

  /** Leaves a new block or an append, with or without a new stamp, open. */
  private void writeOpenFile() throws Exception {
    file = new ModelFile(cluster, "/file", 1 + random.nextInt(3));
    file.createReplicas();
    file.syncBytes(100);
    if (random.nextBoolean()) {
      file.recoverLease();
      cluster.advanceSeconds(10);
      file.reopenFile();
      if (random.nextBoolean()) {
        file.setUpPipeline(file.pipeline);
        file.updatePipeline();
      } else {
        file.reopenReplicas();
      }
    } else if (random.nextBoolean()) {
      file.journalLength(100);
    }
    file.syncBytes(100 + 400 * random.nextInt(3));
  }

  /** Releases up to 0.2.0 left such a replica with the stamp of the recovery, and other bytes. */
  private void addReplicaThatMissedARecovery() {
    long stamp = cluster.getActive().getLastBlockStamp(file.path);
    if (stamp != NamespaceView.INITIAL_GENERATION_STAMP) {
      cluster.nodes.reversed().stream()
          .filter(node -> !file.pipeline.contains(node) && node.replicas.isEmpty())
          .findFirst()
          .orElseThrow()
          .replicas
          .put(file.blockId, new ModelReplica(State.FINALIZED, stamp, file.syncedLength + 1));
    }
  }

  private void rollBack(int editCount) {
    if (random.nextBoolean()) {
      cluster.beginRollback(editCount);
    } else {
      cluster.forceClaim(editCount);
    }
    for (ModelDataNode node : cluster.nodes) {
      if (random.nextInt(3) == 0) {
        node.status = Status.FROZEN;
      }
    }
  }

  private void runCheckedSteps(int stepCount) throws Exception {
    for (int step = 0; step < stepCount; step++) {
      cluster.runStep();
      long length = file.readLength();
      if (length != ModelFile.READ_FAILURE) {
        assertThat(length).as("length of a read").isBetween(minLength, file.syncedLength);
      }
    }
  }
}
