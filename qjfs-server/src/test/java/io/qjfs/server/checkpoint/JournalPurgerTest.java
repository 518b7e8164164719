package io.qjfs.server.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.Epochs;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.JournalStatuses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** With five journal servers, a purge needs a copy on three of them. */
class JournalPurgerTest implements CopyTargets {
  private final Map<String, CompletableFuture<Boolean>> replies = new LinkedHashMap<>();
  private final List<Long> purgedTxids = new ArrayList<>();
  private long timeNanos;
  private final JournalPurger purger = new JournalPurger(this, 100, () -> timeNanos);
  private CheckpointInfo checkpoint = createCheckpoint(500, 1L << 30);
  private LogPosition committed = new LogPosition(1, 1000);
  private List<String> standbyIds = List.of("ns1");
  private boolean isFirstServerSilent;

  @Override
  public String getLocalId() {
    return "ns2";
  }

  @Override
  public List<String> getServerIds() {
    return List.of("ns1", "ns2", "jn1", "jn2", "jn3", "jn4", "jn5");
  }

  @Override
  public CompletableFuture<Boolean> requestCopy(CheckpointInfo requested, String serverId) {
    replies.put(serverId, new CompletableFuture<>());
    return replies.get(serverId);
  }

  private static CheckpointInfo createCheckpoint(long txid, long sizeBytes) {
    return new CheckpointInfo("cluster", ClusterIdentity.LEGACY, 1, txid, 0, 0, sizeBytes, 1);
  }

  private void runPurger() {
    LogPosition[] logEnds = Collections.nCopies(5, committed).toArray(LogPosition[]::new);
    logEnds[0] = isFirstServerSilent ? null : committed;
    purger.purgeJournal(
        checkpoint, JournalStatuses.createStatus(committed, standbyIds, logEnds), purgedTxids::add);
  }

  private void answerRequests(boolean isConfirmed, String... serverIds) {
    List.of(serverIds).forEach(id -> replies.get(id).complete(isConfirmed));
    runPurger();
  }

  @Test
  void purgesOnceThreeServersHaveConfirmedAndReplacesAFailedOne() {
    runPurger();
    assertThat(replies).containsOnlyKeys("jn1", "jn2", "jn3");
    answerRequests(true, "jn1", "jn2");
    answerRequests(false, "jn3");
    assertThat(purgedTxids).isEmpty();
    answerRequests(true, "jn4");
    replies.clear();
    runPurger();
    assertThat(purgedTxids).containsExactly(500L);
    assertThat(replies).isEmpty();
  }

  @Test
  void doesNotWaitForAServerThatFreezes() {
    runPurger();
    isFirstServerSilent = true;
    runPurger();
    answerRequests(true, "jn2", "jn3", "jn4");
    assertThat(purgedTxids).containsExactly(500L);
    replies.clear();
    checkpoint = createCheckpoint(600, 1L << 30);
    runPurger();
    assertThat(replies).containsOnlyKeys("jn2", "jn3", "jn4");
  }

  /** A standby's copy is requested and counts only while the journal disks are full. */
  @Test
  void doesNotWaitForAStandbyThatFreezes() {
    purger.setSpaceLow(true, false, committed.txid(), 0);
    failRoundOnJournalServers();
    assertThat(replies).containsOnlyKeys("ns1", "ns2", "jn1");
    standbyIds = List.of();
    runPurger();
    answerRequests(true, "ns2", "jn1", "jn2");
    assertThat(purgedTxids).containsExactly(500L);
    checkpoint = createCheckpoint(600, 1L << 30);
    failRoundOnJournalServers();
    assertThat(replies).containsOnlyKeys("ns2", "jn1", "jn2");
  }

  private void failRoundOnJournalServers() {
    runPurger();
    timeNanos += Duration.ofSeconds(5).toNanos();
    answerRequests(false, "jn1", "jn2", "jn3");
    replies.clear();
    runPurger();
  }

  @Test
  void copiesOnNamespaceServersPermitNoPurge() {
    checkpoint = createCheckpoint(500, 4096);
    runPurger();
    answerRequests(true, "ns1", "ns2", "jn1", "jn2");
    assertThat(purgedTxids).isEmpty();
  }

  @Test
  void sendsASmallCheckpointToEveryServerAndRetainsRecentEdits() {
    checkpoint = createCheckpoint(950, 4096);
    runPurger();
    assertThat(replies).hasSize(7);
    answerRequests(true, "jn3", "jn4", "jn5");
    assertThat(purgedTxids).containsExactly(900L);
  }

  @Test
  void purgesOnlyThroughTheConfirmedCheckpointIfANewerOneArrives() {
    runPurger();
    checkpoint = createCheckpoint(800, 1L << 30);
    answerRequests(true, "jn1", "jn2", "jn3");
    assertThat(purgedTxids).containsExactly(500L);
  }

  @Test
  void countsNoConfirmationOfAFailedRoundOrAnEarlierEpoch() {
    checkpoint = createCheckpoint(500, 4096);
    runPurger();
    answerRequests(true, "jn4", "jn5");
    timeNanos += Duration.ofSeconds(5).toNanos();
    answerRequests(false, "jn1", "jn2", "jn3");
    runPurger();
    answerRequests(true, "jn1", "jn2");
    committed = new LogPosition(3, 1000);
    answerRequests(true, "jn3");
    assertThat(purgedTxids).isEmpty();
    answerRequests(true, "jn1", "jn2", "jn3");
    assertThat(purgedTxids).containsExactly(500L);
  }

  @Test
  void ignoresACheckpointFromBeforeARollback() {
    committed = new LogPosition(Epochs.getFirstEpoch(Epochs.MIN_STRIDE), 1000);
    runPurger();
    assertThat(replies).isEmpty();
  }
}
