package io.qjfs.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointListing;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.ExpectedFailure;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.JournalStatuses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** ns1 runs the replicator. Two of the three journal servers must hold a copy. */
class CheckpointReplicatorTest implements CheckpointServers {
  private static final long COMMIT_TXID = 1000;
  private static final CheckpointInfo CHECKPOINT = createCheckpoint(JournalId.LEGACY, 500);

  private final Map<String, CheckpointInfo> copies = new HashMap<>(Map.of("ns2", CHECKPOINT));
  private final Set<String> downIds = new HashSet<>();
  private final Set<String> fullIds = new HashSet<>();
  private final Set<String> unreadableIds = new HashSet<>();
  private final Map<String, CompletableFuture<Boolean>> delayedReplies = new HashMap<>();
  private final List<Long> purgedTxids = new ArrayList<>();
  private Long spareBytes;
  private long timeNanos;
  private CheckpointReplicator replicator = new CheckpointReplicator(this, 100, () -> timeNanos);
  private String activeId = "ns1";

  private static CheckpointInfo createCheckpoint(JournalId journalId, long txid) {
    return new CheckpointInfo(
        "cluster", new ClusterIdentity(journalId, null), 1, txid, 0, 0, 1L << 30, 1);
  }

  @Override
  public String getLocalId() {
    return "ns1";
  }

  @Override
  public List<String> getServerIds() {
    return List.of("ns1", "ns2", "jn1", "jn2", "jn3");
  }

  @Override
  public CompletableFuture<Optional<CheckpointListing>> requestListing(String serverId) {
    var listing =
        new CheckpointListing(
            Stream.ofNullable(copies.get(serverId)).toList(),
            serverId.startsWith("jn") && fullIds.contains(serverId) ? Long.valueOf(0) : spareBytes);
    return CompletableFuture.completedFuture(
        Optional.of(listing).filter(_ -> !downIds.contains(serverId)));
  }

  @Override
  public CompletableFuture<Boolean> requestCopy(
      CheckpointInfo checkpoint, String sourceId, String serverId) {
    boolean canDownload =
        !fullIds.contains(serverId)
            && !unreadableIds.contains(sourceId)
            && checkpoint.equals(copies.get(sourceId));
    boolean succeeds =
        !downIds.contains(serverId) && (canDownload || checkpoint.equals(copies.get(serverId)));
    return delayedReplies
        .getOrDefault(serverId, CompletableFuture.completedFuture(succeeds))
        .whenComplete(
            (isStored, _) -> {
              if (isStored) {
                copies.put(serverId, checkpoint);
              }
            });
  }

  /** Without an active, failing claims raise the promised epoch at every step. */
  private void runSeconds(int seconds) {
    var end = new LogPosition(1, COMMIT_TXID);
    JournalStatus base = JournalStatuses.createStatus(end, List.of("ns2"), end, end, end);
    for (int step = 0; step < 4 * seconds; step++) {
      timeNanos += TimeUnit.MILLISECONDS.toNanos(250);
      var role = "ns1".equals(activeId) ? JournalStatus.Role.ACTIVE : JournalStatus.Role.STANDBY;
      long epoch = activeId == null ? 2 + step : 1;
      replicator.maintainCopies(
          new JournalStatus(
              JournalId.LEGACY,
              role,
              epoch,
              COMMIT_TXID,
              COMMIT_TXID,
              1,
              activeId,
              null,
              base.servers(),
              base.standbys(),
              null,
              Map.of(),
              List.of()),
          purgedTxids::add);
    }
  }

  @Test
  void restoresALostCopyAndMakesNoExcessOne() {
    runSeconds(2);
    assertThat(copies.remove("jn1")).isEqualTo(CHECKPOINT);
    runSeconds(2);
    assertThat(copies).containsOnlyKeys("ns1", "ns2", "jn1", "jn2");
  }

  @Test
  void replacesTheCopyOfASilentServerAfterAMinute() {
    runSeconds(2);
    downIds.add("jn2");
    runSeconds(55);
    assertThat(copies).doesNotContainKey("jn3");
    runSeconds(10);
    assertThat(copies).containsKey("jn3");
  }

  @Test
  void ignoresACheckpointOfAnotherJournal() {
    copies.put("ns2", createCheckpoint(new JournalId(7, 0, 0), 600));
    runSeconds(10);
    assertThat(copies).containsOnlyKeys("ns2");
    assertThat(purgedTxids).isEmpty();
  }

  @Test
  void purgesAlthoughTheDiskOfTheActiveIsFull() {
    fullIds.add("ns1");
    runSeconds(2);
    assertThat(copies).containsOnlyKeys("ns2", "jn1", "jn2");
    assertThat(purgedTxids).containsExactly(500L);
  }

  @Test
  void usesAnotherSourceAfterAFailure() {
    var small = new CheckpointInfo("cluster", ClusterIdentity.LEGACY, 1, 500, 0, 0, 1, 1);
    copies.putAll(Map.of("ns1", small, "ns2", small));
    unreadableIds.add("ns1");
    runSeconds(30);
    assertThat(copies).hasSize(5);
  }

  @Test
  void doesNotCountACopyThatIsLostDuringTheRound() {
    delayedReplies.put("jn2", new CompletableFuture<>());
    runSeconds(2);
    assertThat(copies.remove("jn1")).isEqualTo(CHECKPOINT);
    unreadableIds.addAll(getServerIds());
    runSeconds(2);
    delayedReplies.get("jn2").complete(true);
    runSeconds(10);
    assertThat(purgedTxids).isEmpty();
    unreadableIds.clear();
    runSeconds(10);
    assertThat(purgedTxids).containsExactly(500L);
  }

  @Test
  void standbyPurgesOnlyWhileNoServerIsActive() {
    activeId = "ns2";
    runSeconds(10);
    assertThat(purgedTxids).isEmpty();
    activeId = null;
    delayedReplies.put("jn1", new CompletableFuture<>());
    runSeconds(5);
    delayedReplies.put("jn1", new CompletableFuture<>()).complete(true);
    runSeconds(2);
    assertThat(purgedTxids).containsExactly(500L);
  }

  @Test
  void namespaceServersPermitAPurgeOnlyIfTheJournalDisksAreFull() {
    copies.put("ns1", CHECKPOINT);
    unreadableIds.addAll(getServerIds());
    runSeconds(30);
    assertThat(purgedTxids).isEmpty();
    unreadableIds.clear();
    fullIds.addAll(List.of("jn1", "jn2", "jn3"));
    runSeconds(15);
    assertThat(purgedTxids).containsExactly(500L);
    fullIds.clear();
    runSeconds(10);
    assertThat(copies).containsOnlyKeys("ns1", "ns2", "jn1", "jn2");
  }

  @Test
  void fullJournalDiskRequestsACheckpointAndRetainsTheNewestEdits() {
    runSeconds(5);
    assertThat(replicator.isCheckpointUrgent()).isFalse();
    fullIds.add("jn3");
    runSeconds(5);
    assertThat(replicator.isCheckpointUrgent()).isTrue();
    copies.put("ns2", createCheckpoint(JournalId.LEGACY, COMMIT_TXID));
    runSeconds(5);
    assertThat(replicator.isCheckpointUrgent()).isFalse();
    assertThat(purgedTxids).containsExactly(500L, 900L);
  }

  @Test
  void copiesALargeCheckpointAlthoughNothingCanBePurged() {
    replicator = new CheckpointReplicator(this, 10 * COMMIT_TXID, () -> timeNanos);
    runSeconds(2);
    assertThat(copies).containsOnlyKeys("ns1", "ns2", "jn1", "jn2");
    assertThat(purgedTxids).isEmpty();
  }

  @Test
  void journalDisksThatLargeEditsHaveFilledRegainSpace() {
    replicator = new CheckpointReplicator(this, 10 * COMMIT_TXID, () -> timeNanos);
    runSeconds(2);
    fullIds.addAll(List.of("jn1", "jn2", "jn3"));
    activeId = null;
    runSeconds(60);
    assertThat(purgedTxids).as("the retained edits keep the journal disks full").isNotEmpty();
  }

  @Test
  void majorityWithoutSpaceRequestsACheckpointOfTheRetainedEdits() {
    replicator = new CheckpointReplicator(this, 10 * COMMIT_TXID, () -> timeNanos);
    runSeconds(2);
    fullIds.add("jn3");
    runSeconds(60);
    assertThat(replicator.isCheckpointUrgent()).isFalse();
    assertThat(purgedTxids).isEmpty();

    fullIds.add("jn2");
    runSeconds(2);
    assertThat(replicator.isCheckpointUrgent()).isTrue();
    copies.put("ns2", createCheckpoint(JournalId.LEGACY, COMMIT_TXID));
    runSeconds(60);
    assertThat(purgedTxids).endsWith(COMMIT_TXID);
    assertThat(replicator.isCheckpointUrgent()).isFalse();
  }

  @Test
  void keepsTheRetainedEditsIfPurgingTheOthersFreesSpace() {
    copies.put("ns2", createCheckpoint(JournalId.LEGACY, COMMIT_TXID));
    fullIds.addAll(List.of("jn1", "jn2", "jn3"));
    for (int second = 0; second < 60 && purgedTxids.isEmpty(); second++) {
      runSeconds(1);
    }
    fullIds.clear();
    runSeconds(60);
    assertThat(purgedTxids).containsOnly(900L);
  }

  @Test
  void keepsEditsThatMayBeYoungerThanTheRetention() {
    replicator = new CheckpointReplicator(this, 100, Duration.ofMinutes(5), () -> timeNanos);
    runSeconds(299);
    assertThat(purgedTxids).isEmpty();
    runSeconds(10);
    assertThat(purgedTxids).containsOnly(CHECKPOINT.txid());
  }

  @Test
  void purgesRecentEditsBeforeSpaceIsLow() {
    replicator = new CheckpointReplicator(this, 100, Duration.ofMinutes(5), () -> timeNanos);
    spareBytes = 4 * CHECKPOINT.sizeBytes();
    runSeconds(60);
    assertThat(purgedTxids).containsOnly(CHECKPOINT.txid());
  }

  @Test
  void keepsTheRetainedEditsWhileTheNextCheckpointFits() {
    copies.put("ns2", createCheckpoint(JournalId.LEGACY, COMMIT_TXID));
    spareBytes = CHECKPOINT.sizeBytes();
    runSeconds(60);
    assertThat(purgedTxids).containsOnly(900L);
  }

  @ExpectedFailure("too few servers have space for a copy")
  void fullJournalDisksArePurgedWithOneNamespaceServer() {
    copies.put("ns1", copies.remove("ns2"));
    downIds.add("ns2");
    fullIds.addAll(List.of("jn1", "jn2", "jn3"));
    activeId = null;
    runSeconds(60);
    assertThat(purgedTxids).as("too few servers have space for a copy").isNotEmpty();
  }
}
