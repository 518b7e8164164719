package io.qjfs.storagesim;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.io.TempDir;

class ReplicaLogTest {
  private static final SiteModel SITE = new SiteModel(0.00001, 1, SiteAge.FRESH);
  private static final int BLOCK_COUNT = 60;

  @RepeatedTest(50)
  void restoresAFlushedStateAfterTruncationOrABitFlip(
      RepetitionInfo repetition, @TempDir Path directory) throws IOException {
    var random = new SplittableRandom(repetition.getCurrentRepetition());
    Path path = directory.resolve("log");
    var replicas = new NodeReplicas(0, SITE);
    List<Replica> expected = new ArrayList<>(listReplicas(replicas));
    List<List<Replica>> flushedStates = new ArrayList<>(List.of(listReplicas(replicas)));
    try (var log = new ReplicaLog(path, "test", Map.of(0, replicas))) {
      for (int step = 1; step <= 400; step++) {
        int slot = random.nextInt(BLOCK_COUNT);
        long blockId = SiteModel.FIRST_BLOCK_ID + slot;
        if (random.nextInt(5) < 2) {
          var replica =
              new Replica(
                  blockId, step, random.nextLong(1L << 40), ReplicaState.fromOrdinal(step % 2));
          replicas.putReplica(replica);
          log.appendPut(0, replica);
          expected.set(slot, replica);
        } else {
          replicas.removeReplica(blockId);
          log.appendRemove(0, blockId);
          expected.set(slot, null);
        }
        if (step % 20 == 0) {
          log.flushRecords();
          flushedStates.add(new ArrayList<>(expected));
        }
      }
      // What a killed process leaves behind.
      assertThat(listReplicas(loadReplicas(Files.copy(path, directory.resolve("unclosed")))))
          .isEqualTo(expected);
    }
    byte[] content = Files.readAllBytes(path);
    assertThat(listReplicas(loadReplicas(path))).isEqualTo(expected);
    assertThat(loadReplicas(path).getReplicaCount()).isEqualTo(replicas.getReplicaCount());

    Files.write(path, Arrays.copyOf(content, random.nextInt(content.length)));
    assertThat(flushedStates).contains(listReplicas(loadReplicas(path)));
    content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(8));
    Files.write(path, content);
    assertThat(flushedStates).contains(listReplicas(loadReplicas(path)));
  }

  private static NodeReplicas loadReplicas(Path path) throws IOException {
    var replicas = new NodeReplicas(0, SITE);
    new ReplicaLog(path, "test", Map.of(0, replicas)).close();
    return replicas;
  }

  private static List<Replica> listReplicas(NodeReplicas replicas) {
    return IntStream.range(0, BLOCK_COUNT)
        .mapToObj(slot -> replicas.findReplica(SiteModel.FIRST_BLOCK_ID + slot))
        .toList();
  }
}
