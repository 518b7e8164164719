package io.qjfs.faulttests.workload;

import io.qjfs.faulttests.history.Operation;
import io.qjfs.faulttests.history.Result;
import io.qjfs.protocol.client.ClientId;
import java.io.IOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Tries each read on a random server other than the last known active, and then falls back. */
record StandbyReadStrategy(
    WorkloadContext context,
    OperationExecutor executor,
    List<ServerChannel> standbyChannels,
    CallStrategy fallback,
    RandomGenerator random)
    implements CallStrategy {
  @Override
  public Result callCluster(Operation operation) throws IOException, InterruptedException {
    int serverCount = standbyChannels.size();
    int activeIndex = context.statistics.getAnsweringServerIndex();
    if (!(operation instanceof Operation.Read) || activeIndex < 0 || serverCount < 2) {
      return fallback.callCluster(operation);
    }
    ServerChannel channel =
        standbyChannels.get((activeIndex + random.nextInt(1, serverCount)) % serverCount);
    try {
      Result result =
          executor.executeOperation(
              channel.createProxy(ClientId.createRandom(), context.allocateCallId(), 0), operation);
      context.statistics.standbyReads.increment();
      return result;
    } catch (IOException _) {
      return fallback.callCluster(operation);
    }
  }

  @Override
  public void checkRetryTable() throws IOException, InterruptedException {
    fallback.checkRetryTable();
  }
}
