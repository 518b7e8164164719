package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LargePipelineTest {
  private static final int REPLICATION = 512;

  @AutoClose private final ModelCluster cluster = new ModelCluster(REPLICATION, new Random(1));

  @Test
  void outcomeOfAppendHasNoAddresses() throws Exception {
    ModelFile file = new ModelFile(cluster, "/file", REPLICATION);
    file.createReplicas();
    file.syncBytes(100);
    file.closeFile();

    file.reopenFile();

    assertThat(cluster.getActive().lastOutcome.length).isLessThan(REPLICATION * 10);
    assertThat(file.pipeline).containsExactlyInAnyOrderElementsOf(cluster.nodes);
    assertThat(file.tryComplete(true)).isTrue();
    assertThat(file.getLength()).isEqualTo(100);
  }
}
