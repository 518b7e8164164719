package io.qjfs.server.retry;

import static io.qjfs.server.retry.RetryLookup.Absent.NEW_CALL;
import static io.qjfs.server.retry.RetryLookup.Absent.NEW_CLIENT;
import static io.qjfs.server.retry.RetryLookup.Absent.POSSIBLY_EVICTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.memory.NativeRegion;
import io.qjfs.common.memory.RegionSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RetryTableTest {
  private static final ClientKey ALICE = ClientKey.of(1, 2, "alice");
  private static final byte[] OUTCOME = {1, 2, 3};

  private record Call(ClientKey key, int callId, byte[] outcome) {}

  private record Chunk(int type, byte[] bytes) {}

  @Test
  void anotherUserWithTheSameIdsGetsNoOutcome() {
    RetryTable table = new RetryTable(new RetryLimits(8, 8, 100));
    recordCall(table, new Call(ALICE, 7, OUTCOME));
    assertRecorded(table, new Call(ALICE, 7, OUTCOME));
    assertThat(table.findCall(ClientKey.of(1, 2, "bob"), 7, true)).isEqualTo(NEW_CLIENT);
  }

  @Test
  void callAtOrBelowAnEvictedCallIdIsUnknownUntilTheClientExpires() {
    RetryTable table = new RetryTable(new RetryLimits(1, 8, 100));
    table.setServiceMillis(50);
    recordCall(table, new Call(ALICE, Integer.MAX_VALUE, OUTCOME));
    recordCall(table, new Call(ClientKey.of(3, 4, "bob"), 1, OUTCOME));
    assertThat(table.findCall(ALICE, Integer.MAX_VALUE - 5, true)).isEqualTo(POSSIBLY_EVICTED);
    assertThat(table.findCall(ALICE, 0, true)).isEqualTo(NEW_CALL);
    table.expireClients(50);
    assertThat(table.findCall(ALICE, Integer.MAX_VALUE, true)).isEqualTo(POSSIBLY_EVICTED);
    table.expireClients(51);
    assertThat(table.findCall(ALICE, Integer.MAX_VALUE, true)).isEqualTo(NEW_CLIENT);
    assertThat(table.getClientRecordBytes()).isEqualTo(RetryTable.CLIENT_RECORD_BYTES);
  }

  @Test
  void outcomeFromBeforeTheCallIdsWrappedDoesNotMatch() {
    RetryTable table = new RetryTable(new RetryLimits(100, 8, 100));
    for (int callId : new int[] {5, 700_000_000, 1_400_000_000, 2_100_000_000, 6}) {
      recordCall(table, new Call(ALICE, callId, OUTCOME));
    }
    assertThat(table.findCall(ALICE, 5, true)).isEqualTo(NEW_CALL);
    assertRecorded(table, new Call(ALICE, 2_100_000_000, OUTCOME));
  }

  @Test
  void changeAfterMoreThanHalfOfAllCallIdsIsExecutedExactlyOnce() {
    RetryTable table = new RetryTable(new RetryLimits(1, 8, 100));
    recordCall(table, new Call(ALICE, 5, OUTCOME));
    recordCall(table, new Call(ALICE, 6, OUTCOME));
    int callId = (1 << 30) + 1000;
    assertThat(table.findCall(ALICE, callId, false)).isEqualTo(NEW_CALL);
    assertThat(table.findCall(ALICE, callId, true)).isEqualTo(POSSIBLY_EVICTED);
    recordCall(table, new Call(ALICE, callId, OUTCOME));
    assertRecorded(table, new Call(ALICE, callId, OUTCOME));

    recordCall(table, new Call(ALICE, callId + 1, OUTCOME));
    for (int evictedId : new int[] {5, 6, callId}) {
      assertThat(table.findCall(ALICE, evictedId, false)).isEqualTo(POSSIBLY_EVICTED);
      assertThat(table.findCall(ALICE, evictedId, true)).isEqualTo(POSSIBLY_EVICTED);
    }
    assertThat(table.findCall(ALICE, callId + 2, false)).isEqualTo(NEW_CALL);
  }

  @Test
  void steadyRateOfNewClientsNeedsABoundedTableAndForgetsNoneEarly() {
    int clientsPerSecond = 100;
    int expirySeconds = 60;
    RetryTable table = new RetryTable(new RetryLimits(1, 1 << 20, 1000L * expirySeconds));
    for (int number = 0; number < 1000 * clientsPerSecond; number++) {
      table.setServiceMillis(1000L * number / clientsPerSecond);
      recordCall(table, new Call(ClientKey.of(number, 0, "u"), 0, OUTCOME));
      long cutoffMillis = table.findExpiryCutoffMillis();
      if (cutoffMillis > 0) {
        table.expireClients(cutoffMillis);
      }
      var oldestKey = ClientKey.of(Math.max(0, number - expirySeconds * clientsPerSecond), 0, "u");
      assertThat(table.findCall(oldestKey, 0, true)).isNotIn(NEW_CALL, NEW_CLIENT);
    }
    assertThat(table.getClientRecordBytes() / RetryTable.CLIENT_RECORD_BYTES)
        .isLessThan((expirySeconds + 2L) * clientsPerSecond);
  }

  @Test
  void snapshotReleasesItsPagesOnceWhenWritten() throws IOException {
    var pins = new SnapshotPins();
    pins.addPin(7);
    var counters = new RetryTable.Counters(0, 0, 0, 0, 0, 0);
    try (var snapshot =
        new RetrySnapshot(
            counters, new ClientRows(), new OutcomeLog(PageSource.PRIVATE), pins.addPin(0))) {
      assertThat(pins.getMinPosition()).isZero();
      snapshot.writeChunks((_, _) -> {});
      assertThat(pins.getMinPosition()).isEqualTo(7);
    }
    assertThat(pins.getMinPosition()).isEqualTo(7);
  }

  @Test
  void clientCountAndOutcomeBytesAreBounded() {
    RetryTable table = new RetryTable(new RetryLimits(1000, 4, 100));
    for (int callId = 0; callId < 400; callId++) {
      recordCall(table, new Call(ClientKey.of(callId / 100, 0, "u"), callId, new byte[20_000]));
    }
    assertThat(table.getOutcomeCount()).isBetween(40L, 53L);
    assertThat(table.getFreeRecordBytes()).isZero();
  }

  @Test
  void rollbackAndCheckpointMatchAReplicaThatAppliesCommittedCallsOnly() throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      RetryLimits limits = new RetryLimits(1 + random.nextInt(300), 1000, 100);
      RetryTable active = new RetryTable(limits);
      RetryTable replica = new RetryTable(limits);
      List<Call> committed = new ArrayList<>();
      List<List<Call>> uncommitted = new ArrayList<>();
      for (int step = 0; step < 500; step++) {
        int action = random.nextInt(20);
        if (action < 10) {
          active.createSavepoint();
          uncommitted.add(recordRandomCalls(active, random, step));
        } else if (action < 18 && !uncommitted.isEmpty()) {
          active.releaseSavepoint();
          uncommitted.getFirst().forEach(call -> recordCall(replica, call));
          committed.addAll(uncommitted.removeFirst());
        } else {
          if (action == 19) {
            active = loadTable(writeChunks(active, replica.getDigest()), limits);
          } else {
            active.rollback();
          }
          uncommitted.clear();
          assertThat(active.getDigest()).as("seed=%d", seed).isEqualTo(replica.getDigest());
          int evictedCount = Math.max(0, committed.size() - limits.maxOutcomeCount());
          for (Call call : committed.subList(0, evictedCount)) {
            assertThat(active.findCall(call.key(), call.callId(), true))
                .isEqualTo(POSSIBLY_EVICTED);
          }
          for (Call call : committed.subList(evictedCount, committed.size())) {
            assertRecorded(active, call);
          }
        }
      }
    }
  }

  @Test
  void snapshotIsUnaffectedByLaterEvictions() throws IOException {
    RetryTable table = new RetryTable(new RetryLimits(100, 1000, 100));
    Random random = new Random(1);
    recordRandomCalls(table, random, 0);
    long expectedDigest = table.getDigest();
    try (RetrySnapshot snapshot = table.pinSnapshot()) {
      for (int step = 1; step < 500; step++) {
        recordRandomCalls(table, random, step);
      }
      assertThat(snapshot.writeChunks((_, _) -> {})).isEqualTo(expectedDigest);
    }
  }

  @Test
  void unfinishedSnapshotDoesNotRetainLaterOutcomes() throws IOException {
    ClientTable clients = new ClientTable();
    OutcomeLog log = new OutcomeLog(PageSource.PRIVATE);
    RetryTable table = new RetryTable(new RetryLimits(10, 8, 100), clients, log, 0, 0, 0);
    recordCall(table, new Call(ALICE, 0, OUTCOME));
    long expectedDigest = table.getDigest();
    try (RetrySnapshot snapshot = table.pinSnapshot()) {
      for (int callId = 1; callId < 1000; callId++) {
        recordCall(table, new Call(ALICE, callId, new byte[20_000]));
      }
      assertThat(log.getRetainedPageCount()).isLessThan(10);
      assertThat(snapshot.writeChunks((_, _) -> {})).isEqualTo(expectedDigest);
    }
  }

  @Test
  void overlappingRestartPointsRetainFewPagesAndRestoreTheirVersion() throws IOException {
    RetryLimits limits = new RetryLimits(20, 1000, 100);
    // Both tables use one region, as two processes do.
    NativeRegion region = NativeRegion.reserve(1 << 26);
    RegionSource regions =
        new RegionSource() {
          @Override
          public NativeRegion openRegion(String name, long sizeBytes) {
            return region;
          }

          @Override
          public long getGroupId() {
            return 1;
          }
        };
    var log = new OutcomeLog(new PageSource(regions));
    var table = new RetryTable(limits, new ClientTable(), log, 0, 0, 0);
    var loader = new RetryTableLoader(regions);
    RetrySnapshot point = table.pinSnapshot();
    long expectedDigest = 0;
    for (int callId = 0; callId < 30_000; callId++) {
      if (callId % 3000 == 0) {
        RetrySnapshot next = table.pinSnapshot();
        point.close();
        point = next;
        expectedDigest = table.getDigest();
      }
      byte[] outcome = new byte[60];
      Arrays.fill(outcome, (byte) callId);
      recordCall(table, new Call(ALICE, callId, outcome));
      assertThat(log.getRetainedPageCount()).isLessThan(6);
    }

    point.writeRestartChunks(loader);
    RetryTable restarted = loader.buildTable(limits);
    assertThat(restarted.getDigest()).isEqualTo(expectedDigest);
    for (int callId = 27_000; callId < 30_000; callId++) {
      byte[] outcome = new byte[60];
      Arrays.fill(outcome, (byte) callId);
      recordCall(restarted, new Call(ALICE, callId, outcome));
    }
    assertThat(restarted.pinSnapshot().writeChunks((_, _) -> {})).isEqualTo(table.getDigest());
  }

  /**
   * Only a garbage collection would close the region, and a failed load is repeated each second.
   */
  @Test
  void loaderOpensNoRegionBeforeItsFirstOutcome() throws IOException {
    RegionSource regions =
        new RegionSource() {
          @Override
          public NativeRegion openRegion(String name, long sizeBytes) {
            throw new AssertionError("Opened a region: name=" + name);
          }

          @Override
          public long getGroupId() {
            return 1;
          }
        };
    RetryLimits limits = new RetryLimits(20, 1000, 100);
    assertThat(new RetryTableLoader(regions).buildTable(limits).getDigest())
        .isEqualTo(new RetryTable(limits).getDigest());
  }

  @Test
  void corruptChunkIsRejectedOrChangesTheDigest() throws IOException {
    RetryLimits limits = new RetryLimits(100, 1000, 100);
    RetryTable table = new RetryTable(limits);
    recordCall(table, new Call(ALICE, 1, OUTCOME));
    Random random = new Random(2);
    for (int attempt = 0; attempt < 200; attempt++) {
      List<Chunk> chunks = writeChunks(table, table.getDigest());
      Chunk chunk = chunks.get(random.nextInt(chunks.size()));
      // The leading ordinal of an outcomes chunk only orders the chunks.
      int firstIndex = chunk.type() == RetrySnapshot.OUTCOMES_CHUNK ? Long.BYTES : 0;
      chunk.bytes()[random.nextInt(firstIndex, chunk.bytes().length)] ^=
          (byte) (1 << random.nextInt(8));
      try {
        assertThat(loadTable(chunks, limits).getDigest()).isNotEqualTo(table.getDigest());
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("retry table");
      }
    }
  }

  private static List<Call> recordRandomCalls(RetryTable table, Random random, int step) {
    List<Call> calls = new ArrayList<>();
    for (int index = random.nextInt(12); index >= 0; index--) {
      byte[] outcome = new byte[random.nextInt(900)];
      random.nextBytes(outcome);
      Call call =
          new Call(ClientKey.of(random.nextInt(6), 0, "u"), step * 4 + random.nextInt(60), outcome);
      RetryLookup lookup = table.findCall(call.key(), call.callId(), true);
      if (lookup == NEW_CALL || lookup == NEW_CLIENT) {
        recordCall(table, call);
        calls.add(call);
      }
    }
    return calls;
  }

  private static void recordCall(RetryTable table, Call call) {
    table.recordOutcome(
        call.key(), call.callId(), ByteBuffer.wrap(call.outcome()), 0, call.outcome().length);
    while (table.exceedsLimits()) {
      table.evictOldestOutcome();
    }
  }

  private static List<Chunk> writeChunks(RetryTable table, long expectedDigest) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    try (RetrySnapshot snapshot = table.pinSnapshot()) {
      long digest =
          snapshot.writeChunks(
              (type, chunk) -> {
                chunks.add(new Chunk(type, new byte[chunk.remaining()]));
                chunk.get(chunks.getLast().bytes());
              });
      assertThat(digest).isEqualTo(expectedDigest);
    }
    Collections.reverse(chunks);
    return chunks;
  }

  private static RetryTable loadTable(List<Chunk> chunks, RetryLimits limits) throws IOException {
    RetryTableLoader loader = new RetryTableLoader(RegionSource.PRIVATE);
    for (Chunk chunk : chunks) {
      loader.acceptChunk(chunk.type(), ByteBuffer.wrap(chunk.bytes()));
    }
    return loader.buildTable(limits);
  }

  private static void assertRecorded(RetryTable table, Call call) {
    assertThat(table.findCall(call.key(), call.callId(), true))
        .isInstanceOfSatisfying(
            RetryLookup.Recorded.class,
            recorded -> assertThat(recorded.outcome()).isEqualTo(call.outcome()));
  }
}
