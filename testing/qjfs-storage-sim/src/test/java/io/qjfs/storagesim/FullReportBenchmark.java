package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.storagesim.FullReportEncoder.EncodedStorage;
import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteModel;

/** Times the encoding of full reports at scale 1 on one thread. Argument: AGED or FRESH. */
@SuppressWarnings("SystemOut")
final class FullReportBenchmark {
  private static final int ROUND_COUNT = 4;
  private static final int NODE_COUNT = 100;

  private FullReportBenchmark() {}

  static void main(String[] arguments) {
    var site = new SiteModel(1, 1, SiteAge.valueOf(arguments[0]));
    ByteBuf buffer = Unpooled.directBuffer();
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startNanos = System.nanoTime();
      double replicaCount = 0;
      double byteCount = 0;
      for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
        NodeReplicas.Snapshot snapshot = new NodeReplicas(nodeIndex, site).createSnapshot();
        for (EncodedStorage storage :
            FullReportEncoder.encodeStorages(new StorageLayout(site), snapshot, buffer.clear())) {
          replicaCount += storage.replicaCount();
          byteCount += storage.length();
        }
      }
      System.out.printf(
          "nanosPerReplica=%.1f, bytesPerReplica=%.1f%n",
          (double) (System.nanoTime() - startNanos) / replicaCount, byteCount / replicaCount);
    }
  }
}
