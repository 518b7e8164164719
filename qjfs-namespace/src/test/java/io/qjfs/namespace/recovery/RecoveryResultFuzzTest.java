package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.lease.RequestGenerator;
import io.qjfs.protocol.FakeCall;
import java.util.Random;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationResponseProto;
import org.junit.jupiter.api.Test;

/**
 * Seeded random and corrupt {@code commitBlockSynchronization} requests, from the wire to the edit.
 * The property {@code qjfs.fuzz.seeds} raises the number of seeds.
 */
class RecoveryResultFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("qjfs.fuzz.seeds", 6);
  private static final int FILE_COUNT = 60;
  private static final int REQUESTS_PER_FILE = 50;
  private static final int LENGTH = 100;

  private int acceptedCount;
  private int closedCount;

  @Test
  void everyRequestYieldsValidReplyOrRemoteError() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      try (var cluster = new ModelCluster(3, random)) {
        cluster.nodes.forEach(node -> node.losesRecoveryResults = true);
        for (int index = 0; index < FILE_COUNT; index++) {
          recoverWithRandomResults(cluster, "/file" + index, random);
        }
      } catch (Exception | AssertionError e) {
        throw new AssertionError("seed=" + seed, e);
      }
    }
    assertThat(acceptedCount).isGreaterThan(SEED_COUNT * FILE_COUNT / 2);
    assertThat(closedCount).isGreaterThan(SEED_COUNT * FILE_COUNT / 4);
  }

  private void recoverWithRandomResults(ModelCluster cluster, String path, Random random)
      throws Exception {
    var file = new ModelFile(cluster, path, 1 + random.nextInt(3));
    file.createReplicas();
    file.syncBytes(LENGTH);
    if (random.nextBoolean()) {
      file.recoverLease();
    } else {
      file.closeFile();
      file.truncateFile(LENGTH / 2);
    }
    var generator = new RequestGenerator(random);
    for (int index = 0; index < REQUESTS_PER_FILE; index++) {
      byte[] request =
          generator
              .mutateFields(
                  createResult(cluster, file, generator.chooseValue(file.pipeline), random))
              .toByteArray();
      sendResult(cluster, random.nextInt(5) == 0 ? generator.corruptRequest(request) : request);
      cluster.runStep();
    }
    boolean isClosed = file.isClosed();
    long length = file.getLength();
    assertThat(length).isNotNegative();
    cluster.failOver();
    assertThat(file.isClosed()).isEqualTo(isClosed);
    assertThat(file.getLength()).isEqualTo(length);
    closedCount += isClosed ? 1 : 0;
  }

  private static CommitBlockSynchronizationRequestProto createResult(
      ModelCluster cluster, ModelFile file, ModelDataNode holder, Random random) {
    ModelReplica replica = holder.replicas.get(file.blockId);
    long stamp = replica == null ? 0 : replica.generationStamp;
    var result =
        CommitBlockSynchronizationRequestProto.newBuilder()
            .setNewGenStamp(stamp)
            .setNewLength(random.nextBoolean() ? file.syncedLength : random.nextInt(2 * LENGTH))
            .setCloseFile(true)
            .setDeleteBlock(false)
            .addNewTaragets(holder.getId())
            .addNewTargetStorages("disk");
    result
        .getBlockBuilder()
        .setPoolId(cluster.getActive().blocks.getBlockPoolId())
        .setBlockId(file.blockId)
        .setGenerationStamp(stamp)
        // A recovery command carries the index of its recipient in this field.
        .setNumBytes(random.nextInt(cluster.nodes.size() + 1));
    return result.build();
  }

  private void sendResult(ModelCluster cluster, byte[] request) throws Exception {
    var call = new FakeCall("commitBlockSynchronization", request);
    cluster.getActive().blocks.handleCall(call, Runnable::run);
    if (call.error == null) {
      call.parseReply(CommitBlockSynchronizationResponseProto.parser());
      acceptedCount++;
    } else {
      assertThat(call.error.getMessage()).isNotBlank();
    }
  }
}
