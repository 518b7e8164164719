package io.qjfs.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.journal.JournalStatus;
import io.qjfs.server.JournalStatuses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two namespace servers and five journal servers, one of which must store a copy. */
class JournalServerCopiesTest {
  private static final String YAML =
      """
      cluster-id: test
      namespace-servers: [{id: ns1, host: a}, {id: ns2, host: b}]
      journal-servers: [{id: jn1, host: c}, {id: jn2, host: d}, {id: jn3, host: e},
        {id: jn4, host: f}, {id: jn5, host: g}]
      """;

  private final Map<String, Long> txidsById = new HashMap<>();
  private final JournalStatus journal = JournalStatuses.createPurgedStatus(100);
  private final JournalServerCopies copies =
      new JournalServerCopies(ClusterConfig.parse(YAML, Path.of("/")), this::listCheckpoints);
  private String unreachableId = "";

  @Test
  void restoresTheCopyOfAReplacedDiskOnAServerThatAcceptsIt() {
    txidsById.put("jn1", 99L);
    assertThat(copies.findTargets(journal)).hasSize(5);

    restoreCopy(100);
    restoreCopy(100);

    assertThat(txidsById).isEqualTo(Map.of("jn1", 99L, "jn2", 100L));
    assertThat(copies.findTargets(journal)).isEmpty();
  }

  @Test
  void copiesNoCheckpointThatTheJournalDoesNotContinue() {
    restoreCopy(99);
    assertThat(txidsById).isEmpty();
  }

  @Test
  void addsNoCopyWhileAServerRestarts() {
    unreachableId = "jn5";
    restoreCopy(100);
    assertThat(txidsById).isEmpty();
  }

  private void restoreCopy(long txid) {
    copies.restoreCopy(
        createCheckpoint(txid),
        journal,
        server -> !server.id().equals("jn1") && txidsById.put(server.id(), txid) == null);
  }

  private List<CheckpointInfo> listCheckpoints(ServerConfig server) throws IOException {
    if (server.id().equals(unreachableId)) {
      throw new IOException("Connection refused");
    }
    Long txid = txidsById.get(server.id());
    return txid == null ? List.of() : List.of(createCheckpoint(txid));
  }

  private static CheckpointInfo createCheckpoint(long txid) {
    return new CheckpointInfo("test", ClusterIdentity.LEGACY, 1, txid, 0, 0, 1, 1);
  }
}
