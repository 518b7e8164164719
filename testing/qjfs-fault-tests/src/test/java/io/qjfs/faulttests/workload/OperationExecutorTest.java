package io.qjfs.faulttests.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.history.Result;
import io.qjfs.storagesim.site.NodeTopology;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeID;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.ExtendedBlock;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.ipc.RemoteException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OperationExecutorTest {
  private static final Operation ADD_BLOCK = new Operation.AddBlock(List.of("file"), 1, 0);

  @AutoClose
  private final WorkloadContext context =
      new WorkloadContext(
          new ClusterEndpoints(new Configuration(false), "qjfs", List.of()),
          new WorkloadOptions(1, 1, 0, Duration.ZERO, true, Path.of("history"), false));

  private final OperationExecutor executor = new OperationExecutor(context, "client");

  @Test
  void countsEvictedOutcomeOfAnyCall() throws IOException {
    Result result =
        executeAddBlock(
            () -> {
              throw new RemoteException(IOException.class.getName(), "Outcome unknown: callId=1");
            });

    assertThat(result).isEqualTo(Result.UNKNOWN);
    assertThat(context.statistics.createReport().expiredRepeats()).isEqualTo(1);
  }

  @Test
  void reportsRepeatedBlockWithOtherTargets() throws IOException {
    executeAddBlock(() -> createBlock(7, 0, 1, 2));
    executeAddBlock(() -> createBlock(8, 3, 4, 5));
    executeAddBlock(() -> createBlock(7, 0, 1, 2));
    assertThat(context.statistics.createReport().violations()).isEmpty();

    executeAddBlock(() -> createBlock(7, 0, 2));

    assertThat(context.statistics.createReport().violations())
        .singleElement()
        .asString()
        .contains("blockId=7, originalTargets=[0, 1, 2], targets=[0, 2]");
  }

  private Result executeAddBlock(Callable<LocatedBlock> reply) throws IOException {
    Object server =
        Proxy.newProxyInstance(
            ClientProtocol.class.getClassLoader(),
            new Class<?>[] {ClientProtocol.class},
            (_, _, _) -> reply.call());
    return executor.executeOperation((ClientProtocol) server, ADD_BLOCK);
  }

  private static LocatedBlock createBlock(long blockId, int... nodeIndexes) {
    return new LocatedBlock(
        new ExtendedBlock("pool", blockId),
        Arrays.stream(nodeIndexes)
            .mapToObj(NodeTopology::getUuid)
            .map(uuid -> new DatanodeID("127.0.0.1", "localhost", uuid, 1, 2, 3, 4))
            .map(id -> new DatanodeInfo.DatanodeInfoBuilder().setNodeID(id).build())
            .toArray(DatanodeInfo[]::new));
  }
}
