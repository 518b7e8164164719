package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.AutoClose;

/** A cluster of three DataNodes, and the steps that scripted cases share. */
abstract class ModelScenario {
  static final long JOURNALED_LENGTH = 100;
  static final long SYNCED_LENGTH = 900;

  /** Exceeds the time after which a silent node is dead. */
  static final int OUTAGE_SECONDS = 700;

  @AutoClose final ModelCluster cluster = new ModelCluster(3, new Random(1));

  ModelFile createClosedFile(int replication) throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", replication);
    file.createReplicas();
    file.syncBytes(JOURNALED_LENGTH);
    file.closeFile();
    return file;
  }

  ModelFile createSyncedFile(int replication) throws Exception {
    ModelFile file = createClosedFile(replication);
    file.reopenFile();
    file.setUpPipeline(file.pipeline);
    file.updatePipeline();
    file.syncBytes(SYNCED_LENGTH);
    return file;
  }

  void assertClosesWithin(int seconds, ModelFile file, long length) throws Exception {
    for (int second = 0; second < seconds && !file.isClosed(); second++) {
      cluster.advanceSeconds(1);
    }
    assertThat(file.isClosed()).as("closed within %d s", seconds).isTrue();
    assertThat(file.getLength()).isEqualTo(length);
  }

  void assertBlocked(ModelFile file, String reason) {
    cluster.advanceSeconds(OUTAGE_SECONDS);
    assertThat(cluster.getActive().listBlockedRecoveries(file.path))
        .singleElement()
        .satisfies(blocked -> assertThat(blocked.reason()).contains(reason));
  }

  void forceRecovery(ModelFile file) {
    cluster.getActive().blocks.findRecoveries().forceRecovery(file.blockId);
  }

  void restartServers() {
    cluster.restartStandby();
    cluster.failOver();
    cluster.restartStandby();
  }
}
