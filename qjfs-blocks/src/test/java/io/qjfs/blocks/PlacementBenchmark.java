package io.qjfs.blocks;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.NamespaceView;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.util.List;

/**
 * Measures the choice of three targets and the lookup of three locations, in CPU time of the
 * calling thread. Arguments: node count, and the number of full nodes. A rack has 20 nodes.
 */
final class PlacementBenchmark {
  private static final int CALL_COUNT = 100_000;
  private static final int ROUND_COUNT = 15;
  private static final long BLOCK_SIZE = 128 << 20;
  private static final InetAddress CLIENT = InetAddress.ofLiteral("192.0.2.1");
  private static final long[] NO_KEYS = {};

  private interface Call {
    void run(int index) throws RemoteError;
  }

  private PlacementBenchmark() {}

  public static void main(String[] arguments) throws RemoteError {
    int nodeCount = Integer.parseInt(arguments[0]);
    int fullCount = Integer.parseInt(arguments[1]);
    List<TestNode> nodes = TestNode.createNodes(nodeCount, nodeCount / 20);
    try (TestServer server = new TestServer().finishEmptyLoad()) {
      for (int i = 0; i < nodeCount; i++) {
        nodes.get(i).remainingBytes = i < fullCount ? 0 : 1L << 50;
        server.addCompleteBlock(BlockIds.FIRST_ID + i, 3);
        for (int replica = 0; replica < 3; replica++) {
          nodes.get((i + replica) % nodeCount).storeReplica(BlockIds.FIRST_ID + i);
        }
      }
      server.joinNodes(nodes);
      server.advanceSeconds(1);
      ByteBuf output = Unpooled.buffer();
      long chooseNanos =
          measureCall(_ -> server.manager.chooseTargets(3, BLOCK_SIZE, CLIENT, NO_KEYS, NO_KEYS));
      long locateNanos =
          measureCall(
              index ->
                  server.manager.writeLocatedBlock(
                      output.clear(),
                      1,
                      BlockIds.FIRST_ID + index % nodeCount,
                      NamespaceView.INITIAL_GENERATION_STAMP,
                      1,
                      0,
                      CLIENT));
      System.out.printf("chooseTargets=%d ns, writeLocatedBlock=%d ns%n", chooseNanos, locateNanos);
    }
  }

  /** Returns the mean of the fastest round. */
  private static long measureCall(Call call) throws RemoteError {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long minNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      for (int index = 0; index < CALL_COUNT; index++) {
        call.run(index);
      }
      minNanos = Math.min(minNanos, threads.getCurrentThreadCpuTime() - startNanos);
    }
    return minNanos / CALL_COUNT;
  }
}
