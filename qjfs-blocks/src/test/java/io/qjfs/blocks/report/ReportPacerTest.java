package io.qjfs.blocks.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.blocks.TestNode;
import io.qjfs.blocks.TestServer;
import io.qjfs.blocks.format.BlockIds;
import io.qjfs.protocol.FakeCall;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of 20 nodes reports again 1 ms after a reply, which is 50 times the active's limit. */
class ReportPacerTest {
  private static final long BLOCK_ID = BlockIds.FIRST_ID;
  private static final int MAX_REPORTS_PER_SECOND = 400;

  @AutoClose
  private final TestServer server =
      new TestServer(options -> options.setMaxReportsPerSecond(MAX_REPORTS_PER_SECOND))
          .finishEmptyLoad();

  private final List<TestNode> nodes = TestNode.createNodes(20, 2);
  private final List<FakeCall> lastCalls = new ArrayList<>();

  @BeforeEach
  void joinNodes() {
    server.joinNodes(nodes);
    nodes.forEach(node -> lastCalls.add(server.sendIncrementalReport(node)));
  }

  @Test
  void activeKeepsTheRateNearItsLimit() {
    server.becomeActive(1);
    runNodes(3000);
    assertThat(runNodes(5000) / 5).isBetween(300, MAX_REPORTS_PER_SECOND + 40);
  }

  @Test
  void standbyAdmitsHalfOfThatRate() {
    runNodes(3000);
    assertThat(runNodes(5000) / 5).isBetween(150, MAX_REPORTS_PER_SECOND / 2 + 20);
  }

  @Test
  void repliesLeaveWithoutFurtherReportsAndPacingEnds() {
    runNodes(3000);
    assertThat(lastCalls).anyMatch(call -> !call.isAnswered());
    advanceMillis(TimeUnit.NANOSECONDS.toMillis(ReportPacer.MAX_DELAY_NANOS) + 20);
    assertThat(lastCalls).allMatch(FakeCall::isAnswered);
    advanceMillis(1000);
    assertThat(server.sendIncrementalReport(nodes.getFirst()).isAnswered()).isTrue();
  }

  @Test
  void delayedReportHasAlreadyBeenApplied() {
    server.addOpenBlock(BLOCK_ID, nodes.subList(0, 3));
    pauseNodesWhilePacing();
    TestNode node = nodes.getFirst();
    assertThat(server.sendIncrementalReport(node, node.storeReplica(BLOCK_ID)).isAnswered())
        .isFalse();
    assertThat(
            server.manager.hasFinalizedReplica(
                BLOCK_ID, NamespaceView.INITIAL_GENERATION_STAMP, TestNode.BLOCK_LENGTH))
        .isTrue();
  }

  @Test
  void holderWithTheOldestReportIsAnsweredUntilItReportsTheAwaitedBlock() {
    List<FakeCall> calls = delayRepliesToHolders();
    var isReported = new AtomicBoolean();
    server.manager.notifyOnReport(BLOCK_ID, () -> isReported.set(true));
    assertThat(calls).map(FakeCall::isAnswered).containsExactly(true, false, false, false);

    TestNode node = nodes.getFirst();
    assertThat(server.sendIncrementalReport(node).isAnswered()).isTrue();
    assertThat(server.sendIncrementalReport(node, node.storeReplica(BLOCK_ID)).isAnswered())
        .isFalse();
    assertThat(isReported).isTrue();
  }

  @Test
  void repeatedWaitAnswersEveryHolder() {
    List<FakeCall> calls = delayRepliesToHolders();
    server.manager.notifyOnReport(BLOCK_ID, () -> {});
    server.manager.notifyOnReport(BLOCK_ID, () -> {});
    assertThat(calls).map(FakeCall::isAnswered).containsExactly(true, true, true, false);
  }

  @Test
  void prioritizedBlockAnswersEveryHolder() {
    List<FakeCall> calls = delayRepliesToHolders();
    server.manager.prioritizeReports(BLOCK_ID);
    assertThat(calls).map(FakeCall::isAnswered).containsExactly(true, true, true, false);
  }

  /** Returns the unanswered reports of the block's three holders, and of another node. */
  private List<FakeCall> delayRepliesToHolders() {
    server.addOpenBlock(BLOCK_ID, nodes.subList(0, 3));
    pauseNodesWhilePacing();
    List<FakeCall> calls = new ArrayList<>();
    for (TestNode node : nodes.subList(0, 4)) {
      server.timeNanos++;
      calls.add(server.sendIncrementalReport(node));
    }
    assertThat(calls).noneMatch(FakeCall::isAnswered);
    return calls;
  }

  private void pauseNodesWhilePacing() {
    runNodes(3000);
    while (!lastCalls.stream().allMatch(FakeCall::isAnswered)) {
      advanceMillis(1);
    }
  }

  /** Returns the number of reports. */
  private int runNodes(int durationMillis) {
    int reportCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      advanceMillis(1);
      for (int index = 0; index < nodes.size(); index++) {
        if (lastCalls.get(index).isAnswered()) {
          lastCalls.set(index, server.sendIncrementalReport(nodes.get(index)));
          reportCount++;
        }
      }
    }
    return reportCount;
  }

  private void advanceMillis(long millis) {
    for (long step = 0; step < millis; step++) {
      server.timeNanos += TimeUnit.MILLISECONDS.toNanos(1);
      if (TimeUnit.NANOSECONDS.toMillis(server.timeNanos) % 20 == 0) {
        server.manager.runMaintenance();
      }
    }
  }
}
