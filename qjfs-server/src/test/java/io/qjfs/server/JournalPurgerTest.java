package io.qjfs.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.common.ClusterIdentity;
import io.qjfs.common.Epochs;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.server.checkpoint.CopyTargets;
import io.qjfs.server.checkpoint.JournalPurger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** With five journal servers, a purge needs three copies. */
class JournalPurgerTest implements CopyTargets {
  private final Map<String, CompletableFuture<Boolean>> replies = new LinkedHashMap<>();
  private final List<Long> purgedTxids = new ArrayList<>();
  private long timeNanos;
  private final JournalPurger purger = new JournalPurger(this, 100, () -> timeNanos);
  private CheckpointInfo checkpoint = createCheckpoint(500, 1L << 30);
  private LogPosition committed = new LogPosition(1, 1000);
  private List<String> standbyIds = List.of("ns1");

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
    assertThat(replies).containsOnlyKeys("ns1", "ns2", "jn1");
    answerRequests(true, "ns1", "ns2");
    answerRequests(false, "jn1");
    assertThat(purgedTxids).isEmpty();
    answerRequests(true, "jn2");
    replies.clear();
    runPurger();
    assertThat(purgedTxids).containsExactly(500L);
    assertThat(replies).isEmpty();
  }

  @Test
  void doesNotWaitForAStandbyThatFreezes() {
    runPurger();
    standbyIds = List.of();
    runPurger();
    answerRequests(true, "ns2", "jn1", "jn2");
    assertThat(purgedTxids).containsExactly(500L);
    replies.clear();
    checkpoint = createCheckpoint(600, 1L << 30);
    runPurger();
    assertThat(replies).containsOnlyKeys("ns2", "jn1", "jn2");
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
    answerRequests(true, "ns1", "ns2", "jn1");
    assertThat(purgedTxids).containsExactly(500L);
  }

  @Test
  void countsNoConfirmationOfAFailedRoundOrAnEarlierEpoch() {
    checkpoint = createCheckpoint(500, 4096);
    runPurger();
    answerRequests(true, "ns1", "ns2");
    timeNanos += Duration.ofSeconds(5).toNanos();
    answerRequests(false, "jn1", "jn2", "jn3", "jn4", "jn5");
    runPurger();
    answerRequests(true, "jn1", "jn2");
    committed = new LogPosition(3, 1000);
    answerRequests(true, "jn3");
    assertThat(purgedTxids).isEmpty();
    answerRequests(true, "ns1", "ns2", "jn1");
    assertThat(purgedTxids).containsExactly(500L);
  }

  @Test
  void ignoresACheckpointFromBeforeARollback() {
    committed = new LogPosition(Epochs.getFirstEpoch(Epochs.MIN_STRIDE), 1000);
    runPurger();
    assertThat(replies).isEmpty();
  }
}
