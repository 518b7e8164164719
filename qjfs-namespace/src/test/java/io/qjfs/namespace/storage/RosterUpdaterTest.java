package io.qjfs.namespace.storage;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.config.BlockOptions;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RosterUpdaterTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @AutoClose
  private final BlockManager blocks =
      new BlockManager(
          BlockOptions.newBuilder().build(), () -> 0, Runnable::run, () -> new Random(1));

  private Map<String, Long> fileContent = Map.of();
  private long timeMillis;

  @BeforeEach
  void registerUpdater() {
    var updater =
        new RosterUpdater(blocks.getNodeAdministration(), () -> Instant.ofEpochMilli(timeMillis));
    updater.registerRefresh(namespace.methods, _ -> CompletableFuture.completedFuture(fileContent));
    namespace.methods.addBackgroundTask(updater);
  }

  private NodeRoster refreshNodes(Map<String, Long> endMillisByAddress) throws RemoteError {
    fileContent = endMillisByAddress;
    var reply =
        ((AsyncMethod) namespace.findMethod("refreshNodes"))
            .start(
                namespace.methods.newContext().reset(namespace.getView(), false),
                ROOT,
                new byte[0]);
    assertThat(reply).isNotDone();
    namespace.advanceSeconds(2);
    assertThat(reply).isCompleted();
    return RosterRecords.readRoster(namespace.getView());
  }

  @Test
  void ruleKeepsItsIdOnlyWhileItKeepsItsKind() throws Exception {
    namespace.setFeatureLevel(FeatureLevel.NODE_ADMINISTRATION);
    long maintenanceId = refreshNodes(Map.of("a:0", 10L)).rules().get("a:0").id();
    assertThat(refreshNodes(Map.of("a:0", 20L)).rules())
        .containsEntry("a:0", new NodeRoster.Rule(maintenanceId, 20));
    long firstId = refreshNodes(Map.of("a:0", NodeRoster.NO_END)).rules().get("a:0").id();
    assertThat(refreshNodes(Map.of()).rules()).isEmpty();
    long secondId = refreshNodes(Map.of("a:0", NodeRoster.NO_END)).rules().get("a:0").id();
    assertThat(List.of(NodeRoster.NO_RULE_ID, maintenanceId, firstId, secondId))
        .doesNotHaveDuplicates();
  }

  @Test
  void maintenanceExpires() throws Exception {
    namespace.setFeatureLevel(FeatureLevel.NODE_ADMINISTRATION);
    refreshNodes(Map.of("a:0", 10L, "b:0", 11L, "c:0", NodeRoster.NO_END));
    timeMillis = 10;
    namespace.advanceSeconds(2);
    assertThat(blocks.getNodeAdministration().getRoster().rules()).containsOnlyKeys("b:0", "c:0");
  }

  @Test
  @Timeout(60)
  void refreshNeedsTheFeatureLevel() {
    assertThatThrownBy(() -> namespace.callMethod(ROOT, "refreshNodes", ""))
        .hasMessageContaining("refreshNodes needs feature level 1");
  }

  @Test
  @Timeout(60)
  void requiresASuperuser() {
    namespace.assertError(ErrorType.ACCESS_CONTROL, ALICE, "refreshNodes", "");
  }
}
