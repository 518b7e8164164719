package io.qjfs.namespace.storage;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.node.NodeKeys;
import io.qjfs.namespace.NamespaceFixture;
import java.util.ArrayList;
import java.util.List;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineResponseProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NodeAddressesTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void pipelineAcceptsOnlyKnownNodes() throws Exception {
    namespace.createFile(ALICE, "/file");
    var block = namespace.addBlock(ALICE, "/file", null, 1);
    byte[] reply =
        namespace.callMethod(
            ALICE, "updateBlockForPipeline", "clientName: 'alice' block {%s}", block);
    var newBlock = UpdateBlockForPipelineResponseProto.parseFrom(reply).getBlock().getB();
    String request =
        "clientName: 'alice' oldBlock {%s} newBlock {%s} newNodes { datanodeUuid: 'new' ipAddr: ''"
            + " hostName: '' xferPort: 0 infoPort: 0 ipcPort: 0 }";

    namespace.blocks.unregisteredNodeKeys.add(NodeKeys.computeKey("new"));
    assertThatThrownBy(
            () -> namespace.callMethod(ALICE, "updatePipeline", request, block, newBlock))
        .hasMessageContaining("has not registered");
    namespace.blocks.unregisteredNodeKeys.clear();
    namespace.callMethod(ALICE, "updatePipeline", request, block, newBlock);
  }

  @Test
  void recordIsRemovedOnceItsNodeIsNeitherLiveNorATarget() throws Exception {
    namespace.writeFile(ALICE, "/closed", 1);
    runScans(2);
    List<Long> nodeKeys = listStoredKeys();
    assertThat(nodeKeys).isNotEmpty();

    namespace.createFile(ALICE, "/open");
    namespace.addBlock(ALICE, "/open", null, 1);
    namespace.blocks.unregisteredNodeKeys.addAll(nodeKeys);
    namespace.callMethod(ALICE, "fsync", "src: '/open' client: 'alice' lastBlockLength: 1");
    runScans(3);
    namespace.callMethod(ALICE, "delete", "src: '/open' recursive: false");
    runScans(1);
    assertThat(listStoredKeys()).isEqualTo(nodeKeys);

    runScans(1);
    assertThat(listStoredKeys()).isEmpty();
  }

  private void runScans(int scanCount) throws Exception {
    for (int index = 0; index < scanCount; index++) {
      namespace.runBackgroundChanges(NodeAddressExpiry.SCAN_INTERVAL_MILLIS, 0);
    }
  }

  private List<Long> listStoredKeys() {
    List<Long> nodeKeys = new ArrayList<>();
    NodeAddresses.forEachNodeKey(namespace.getView(), nodeKeys::add);
    return nodeKeys;
  }
}
