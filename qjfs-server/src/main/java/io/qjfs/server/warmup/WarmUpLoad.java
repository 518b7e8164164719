package io.qjfs.server.warmup;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcTimeouts;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** Runs enough concurrent jobs for every hot method to pass the optimizing compiler's threshold. */
public final class WarmUpLoad {
  private static final int CLIENT_COUNT = 32;
  private static final int JOBS_PER_CLIENT = 100;
  private static final RpcTimeouts TIMEOUTS = new RpcTimeouts(5000, 5000, 5000);
  private static final String ROOT_PATH = "/warm-up";

  private WarmUpLoad() {}

  /** Loads the scratch server at address until the jobs are done or isCancelled is true. */
  public static void runJobs(
      InetSocketAddress address, String superuserName, String realm, BooleanSupplier isCancelled)
      throws IOException, InterruptedException, ExecutionException {
    String superuser = superuserName + "@" + realm;
    EventLoopGroup eventLoops = Transport.newEventLoopGroup("warm-up", 1);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      RpcClient rpc = new RpcClient(eventLoops.next(), TIMEOUTS);
      WarmUpStorageNodes nodes =
          new WarmUpStorageNodes(new WarmUpConnection(rpc, address, Protocols.DATANODE, superuser));
      new WarmUpClient(new WarmUpConnection(rpc, address, Protocols.CLIENT, superuser), nodes, "/")
          .createDirectory(ROOT_PATH, 0777);
      List<Callable<Integer>> tasks = new ArrayList<>();
      for (int index = 0; index < CLIENT_COUNT; index++) {
        String user = "user" + index;
        WarmUpClient client =
            new WarmUpClient(
                new WarmUpConnection(rpc, address, Protocols.CLIENT, user + "@" + realm),
                nodes,
                ROOT_PATH + "/" + user + "/project/run/output");
        tasks.add(() -> runClient(client, nodes, isCancelled));
      }
      for (Future<Integer> task : threads.invokeAll(tasks)) {
        task.get();
      }
    } finally {
      Transport.shutdownGroup(eventLoops);
    }
  }

  /** Returns the number of jobs run. */
  private static int runClient(
      WarmUpClient client, WarmUpStorageNodes nodes, BooleanSupplier isCancelled)
      throws IOException {
    int jobCount = 0;
    while (jobCount < JOBS_PER_CLIENT && !isCancelled.getAsBoolean()) {
      client.runJob();
      if (++jobCount % CLIENT_COUNT == 0) {
        nodes.sendHeartbeats();
      }
    }
    return jobCount;
  }
}
