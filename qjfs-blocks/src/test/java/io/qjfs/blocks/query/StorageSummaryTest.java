package io.qjfs.blocks.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DatanodeStorageReportProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.StorageReportProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class StorageSummaryTest {
  @AutoClose private final TestServer server = new TestServer().finishEmptyLoad();

  @Test
  void reportHasTheStoragesThatHaveNotFailed() throws IOException {
    List<StorageReportProto> storages = addNodeWithFailedStorage("a");
    ByteBuf output = Unpooled.buffer();

    server.manager.getNodeReports(true).getFirst().writeWithStorages(output);

    var report = DatanodeStorageReportProto.parseFrom(output.nioBuffer());
    assertThat(report.getStorageReportsList()).isEqualTo(storages.subList(1, 3));
    assertThat(report.getDatanodeInfo().getId().getDatanodeUuid()).isEqualTo("a");
    assertThat(report.getDatanodeInfo().getBlockPoolUsed()).isEqualTo(2 * 200);
    assertThat(report.getDatanodeInfo().getNonDfsUsed()).isEqualTo(2 * 100);
  }

  @Test
  void totalsSumTheStoragesThatHaveNotFailed() {
    addNodeWithFailedStorage("a");
    addNodeWithFailedStorage("b");

    assertThat(server.manager.getTotals())
        .extracting(
            StorageTotals::capacityBytes, StorageTotals::usedBytes, StorageTotals::remainingBytes)
        .containsExactly(4 * 1000L, 4 * 300L, 4 * 600L);
  }

  /** Returns the three reported storages, of which the first has failed. */
  private List<StorageReportProto> addNodeWithFailedStorage(String uuid) {
    var node = new TestNode(uuid, uuid);
    node.storageCount = 3;
    server.registerNode(node);
    var heartbeat = ((HeartbeatRequestProto) node.buildHeartbeat(false)).toBuilder();
    for (StorageReportProto.Builder storage : heartbeat.getReportsBuilderList()) {
      storage
          .setCapacity(1000)
          .setRemaining(600)
          .setDfsUsed(300)
          .setBlockPoolUsed(200)
          .setNonDfsUsed(100);
    }
    heartbeat.getReportsBuilder(0).setFailed(true);
    server.sendCall("sendHeartbeat", heartbeat.build());
    return heartbeat.getReportsList();
  }
}
