package io.qjfs.localcluster;

import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.DataNode;
import org.apache.hadoop.hdfs.server.datanode.DataStorage;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsDatasetFactory;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.FsVolumeImpl;

/** Gives a DataNode a capacity of its own. Nodes that share a disk all look equally full. */
final class LimitedDatasetFactory extends FsDatasetSpi.Factory<FsDatasetSpi<?>> {
  private static final String CAPACITY_KEY = "qjfs.data-node.capacity";

  static void limitCapacity(Configuration configuration, long capacityBytes) {
    configuration.set("dfs.datanode.fsdataset.factory", LimitedDatasetFactory.class.getName());
    configuration.setLong(CAPACITY_KEY, capacityBytes);
    // A node reserves this much for each concurrent move of the balancer.
    configuration.setLong("dfs.blocksize", 1 << 20);
    configuration.setLong(
        "dfs.datanode.round-robin-volume-choosing-policy.additional-available-space", 0);
  }

  @Override
  public FsDatasetSpi<?> newInstance(
      DataNode dataNode, DataStorage storage, Configuration configuration) throws IOException {
    FsDatasetSpi.Factory<?> factory = new FsDatasetFactory();
    FsDatasetSpi<?> dataset = factory.newInstance(dataNode, storage, configuration);
    try (FsDatasetSpi.FsVolumeReferences volumes = dataset.getFsVolumeReferences()) {
      volumes.forEach(
          volume ->
              ((FsVolumeImpl) volume)
                  .setCapacityForTesting(configuration.getLong(CAPACITY_KEY, 0)));
    }
    return dataset;
  }
}
