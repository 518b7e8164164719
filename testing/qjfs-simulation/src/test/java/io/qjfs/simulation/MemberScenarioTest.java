package io.qjfs.simulation;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.journal.JournalClient;
import io.qjfs.journal.JournalEvent;
import io.qjfs.journal.JournalStatus;
import io.qjfs.journal.MemberChange;
import io.qjfs.journal.StoredCheckpoint;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.MembershipVersion;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.JournalNode;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.environment.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** An operator changes the journal's members. jn4 and jn5 start as empty servers outside them. */
class MemberScenarioTest extends ScenarioTestBase {
  private static final List<String> ALL_IDS = List.of("jn1", "jn2", "jn3", "jn4", "jn5");

  /** The messages that four changes exchange without a fault. */
  private static final int STEP_COUNT = 52;

  private enum FaultTarget {
    ACTIVE,
    JOURNAL_SERVER,
    ALL_SERVERS
  }

  private final JournalNode jn4 = cluster.addSpareNode();
  private final JournalNode jn5 = cluster.addSpareNode();
  private StoredCheckpoint checkpoint = StoredCheckpoint.NONE;

  MemberScenarioTest() {
    super(Duration.ofSeconds(2));
  }

  @BeforeEach
  void journalInitialList() {
    ns1.node.callClient(JournalClient::enableMemberChanges);
    add(ns1, jn1);
    runMillis(100);
    cluster.getNodes().forEach(node -> node.setJournalServerIds(ALL_IDS));
    List.of(ns1, ns2).forEach(each -> each.node.callClient(client -> client.setServerIds(ALL_IDS)));
    runMillis(100);
  }

  /** Returns what the change waits for, or null. */
  private String requestStep(ScriptedServer active, JournalNode server, boolean isAddition) {
    var waitReason = new AtomicReference<>("the server is down");
    var change = new MemberChange(server.getId(), isAddition);
    active.node.callClient(client -> waitReason.set(client.changeMembers(change, checkpoint)));
    runMillis(10);
    return waitReason.get();
  }

  private String requestForOneSecond(
      ScriptedServer active, JournalNode server, boolean isAddition) {
    IntStream.range(0, 100).forEach(_ -> requestStep(active, server, isAddition));
    return requestStep(active, server, isAddition);
  }

  private void add(ScriptedServer active, JournalNode server) {
    cluster.runUntil(() -> requestStep(active, server, true));
  }

  private void remove(ScriptedServer active, JournalNode server) {
    cluster.runUntil(() -> requestStep(active, server, false));
  }

  private static List<String> getMemberIds(ScriptedServer server) {
    return server.node.getStatus().getMembership().memberIds();
  }

  private static MembershipVersion getVersion(JournalNode server) {
    return server.getStatus().supersessions().membership().version();
  }

  private void dropMessagesIf(BiPredicate<JournalConnection, Message> filter) {
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            if (filter.test(connection, message)) {
              connection.setNextCopyCount(0);
            }
          }
        });
  }

  /** Replaces jn1 and jn2 by jn4 and jn5. jn1 and jn2 miss their own removal. */
  private void moveToNewServers() {
    add(ns1, jn4);
    add(ns1, jn5);
    disconnect(ns1, jn1, jn2);
    remove(ns1, jn1);
    remove(ns1, jn2);
  }

  static Stream<Arguments> listInterruptions() {
    return IntStream.range(0, STEP_COUNT)
        .boxed()
        .flatMap(
            index ->
                Stream.of(FaultTarget.values())
                    .map(faultTarget -> Arguments.of(index, faultTarget)));
  }

  @ParameterizedTest
  @MethodSource("listInterruptions")
  void growsToFiveAndShrinksToThreeWhereverAMachineLosesPower(
      int stepIndex, FaultTarget faultTarget) {
    var remainingCount = new AtomicInteger(stepIndex);
    cluster.addObserver(
        new ClusterObserver() {
          @Override
          public void onMessage(JournalConnection connection, Message message) {
            boolean isStep =
                message instanceof Message.OpenStream
                    || message instanceof Message.StoreAdmissions
                    || message instanceof Message.AdmissionsStored
                    || message instanceof Message.Admit;
            if (isStep && remainingCount.getAndDecrement() == 0) {
              environment.schedule(
                  0, () -> selectNodes(faultTarget, connection).forEach(node -> reboot(node)));
            }
          }
        });
    List<String> acknowledged = new ArrayList<>();
    for (JournalNode server : List.of(jn4, jn5, jn1, jn2)) {
      cluster.runUntil(
          () -> {
            ScriptedServer active = ns1.isActive() ? ns1 : ns2;
            if (active.isActive()) {
              active.appendEdit("edit at " + environment.getTimeNanos());
            }
            acknowledged.addAll(active.appliedEdits);
            return requestStep(active, server, server == jn4 || server == jn5);
          });
    }
    runMillis(3000);
    assertThat(remainingCount).hasValueLessThan(0);

    Stream.of(jn1, jn2, jn3, ns1.node).forEach(Node::kill);
    runUntil(ns2::isActive);
    commitEdits(ns2, 3);
    assertThat(getMemberIds(ns2)).containsExactly("jn3", "jn4", "jn5");
    assertThat(ns2.appliedEdits).isNotEmpty().containsAll(acknowledged);
  }

  private List<? extends Node> selectNodes(FaultTarget faultTarget, JournalConnection connection) {
    return switch (faultTarget) {
      case ACTIVE -> List.of(ns1.node);
      case JOURNAL_SERVER ->
          Stream.of(connection.getSender(), connection.getReceiver())
              .filter(JournalNode.class::isInstance)
              .toList();
      case ALL_SERVERS -> cluster.getNodes();
    };
  }

  private void reboot(Node node) {
    node.cutPower();
    environment.schedule(
        SECOND,
        () -> {
          node.start();
          List.of(ns1, ns2).forEach(server -> server.setEligible(true));
        });
  }

  @Test
  void serverWithTheOldListNeitherClaimsNorReadsOnRemovedServers() {
    ns2.node.kill();
    moveToNewServers();
    List<String> edits = commitEdits(ns1, 3);
    ns2.node.setJournalServerIds(List.of("jn1", "jn2", "jn3"));
    disconnect(ns2, jn3);
    ns2.reportsAppliedEdits = true;
    ns2.node.start();
    ns2.setEligible(true);
    runMillis(3000);
    assertThat(ns2.isActive()).isFalse();
    checkStandbyReadIsRefused();

    reconnect(ns2, jn3);
    runUntil(() -> ns2.appliedEdits.containsAll(edits));
    assertThat(ns2.node.getStatus().claimObstacle()).contains("journal-servers of ns2 lacks jn4");
    ns2.node.callClient(client -> client.setServerIds(ALL_IDS));
    ns1.node.kill();
    runUntil(ns2::isActive);
  }

  @Test
  void removedServersWithEmptyDisksFormNoQuorumWithAnOutdatedOne() {
    ns2.node.kill();
    disconnect(ns1, jn3);
    add(ns1, jn4);
    add(ns1, jn5);
    remove(ns1, jn3);
    remove(ns1, jn1);
    commitEdits(ns1, 3);
    Stream.of(jn1, jn2, ns2.node).forEach(node -> node.setJournalServerIds(ALL_IDS.subList(0, 3)));
    disconnect(ns1, jn2);
    rebootWithEmptyDisk(jn1);
    rebootWithEmptyDisk(jn2);
    ns2.node.start();
    ns2.setEligible(true);
    runMillis(3000);
    assertThat(ns2.isActive()).isFalse();
    commitEdits(ns1, 3);
  }

  @Test
  void recoveringServerDoesNotReadByAListThatItsMembersHaveReplaced() {
    ns2.reportsAppliedEdits = true;
    // ns2 wins the next epoch, but stays recovering because it sees no acknowledgement.
    dropMessagesIf(
        (connection, message) ->
            connection.getReceiver() == ns2.node && message instanceof Message.Synced);
    ns1.setEligible(false);
    ns1.node.callClient(client -> client.handOver("ns2"));
    runMillis(100);
    disconnect(ns2, jn1, jn3, jn4, jn5);
    disconnect(ns1, jn2);
    ns1.setEligible(true);
    runUntil(ns1::isActive);
    add(ns1, jn4);
    add(ns1, jn5);
    disconnect(ns1, jn1);
    commitEdits(ns1, 3);
    assertThat(ns2.node.getStatus().role()).isEqualTo(JournalStatus.Role.RECOVERING);

    var read = ns2.readOnStandby();
    reconnect(ns2, jn1);
    runMillis(250);
    assertThat(read.resultNow()).isEmpty();
  }

  @Test
  void claimStartsOverIfAPromiseNamesOtherMembers() {
    dropMessagesIf(
        (connection, message) ->
            (message instanceof Message.StoreAdmissions store
                    && store.supersessions().membership().containsServer("jn4")
                    && connection.getReceiver() != jn1)
                || (message instanceof Message.Status
                    && connection.getSender() == jn1
                    && connection.getReceiver() == ns2.node));
    while (!getMemberIds(ns1).contains("jn4")) {
      requestStep(ns1, jn4, true);
    }
    List.of(jn2, jn3).forEach(server -> server.stallDiskUntil(environment.getTimeNanos() + SECOND));
    long failedCount = getEventCount(JournalEvent.CLAIM_FAILED);
    ns1.node.kill();
    runMillis(20);
    assertThat(getMemberIds(ns2)).contains("jn4");
    assertThat(getEventCount(JournalEvent.CLAIM_FAILED)).isEqualTo(failedCount + 1);
    runUntil(ns2::isActive);
  }

  @Test
  void removedServerRejoinsWithItsOldLog() {
    moveToNewServers();
    List<String> edits = commitEdits(ns1, 20);
    reconnect(ns1, jn1, jn2);
    add(ns1, jn1);
    add(ns1, jn2);
    Stream.of(jn4, jn5, ns1.node).forEach(Node::kill);
    runUntil(ns2::isActive);
    assertThat(ns2.appliedEdits).containsAll(edits);
  }

  @Test
  void newServerCountsOnlyOnceItHasCaughtUp() {
    commitEdits(ns1, 20);
    jn4.stallDiskUntil(environment.getTimeNanos() + 1500 * MILLISECOND);
    assertThat(requestForOneSecond(ns1, jn4, true)).contains("jn4 is catching up");
    runMillis(1000);
    assertThat(jn4.isVoter()).isTrue();

    disconnect(ns1, jn2, jn3);
    ns1.appendEdit("on one member");
    runMillis(300);
    assertThat(ns1.appliedEdits).doesNotContain("on one member");
  }

  @Test
  void newServerDoesNotCountTowardAnAdmission() {
    assertThat(requestStep(ns1, jn4, true)).isNotNull();
    runUntil(jn4::isVoter);
    disconnect(ns1, jn3);
    rebootWithEmptyDisk(jn2);
    runMillis(1000);
    assertThat(jn2.getStatus().promisedEpoch()).isEqualTo(1);
    assertThat(jn2.isVoter()).isFalse();
  }

  @Test
  void removalThatLeavesNoWorkingMajorityWaits() {
    jn3.cutPower();
    assertThat(requestForOneSecond(ns1, jn1, false)).contains("no majority of [jn2, jn3]");
    commitEdits(ns1, 3);
    add(ns1, jn4);
    remove(ns1, jn3);
    jn1.kill();
    commitEdits(ns1, 3);
  }

  @Test
  void secondChangeWaitsUntilAMajorityHasStoredTheFirst() {
    add(ns1, jn4);
    add(ns1, jn5);
    dropMessagesIf(
        (connection, message) ->
            message instanceof Message.StoreAdmissions && connection.getReceiver() != jn5);
    requestForOneSecond(ns1, jn1, false);
    assertThat(requestForOneSecond(ns1, jn2, false)).contains("has not yet stored that list");
    assertThat(getMemberIds(ns1)).containsExactly("jn2", "jn3", "jn4", "jn5");
  }

  @Test
  void secondChangeWaitsUntilAMajorityHasTheEditsOfTheFirstList() {
    add(ns1, jn4);
    add(ns1, jn5);
    dropMessagesIf(
        (connection, message) ->
            message instanceof Message.Append
                && List.of(jn4, jn5).contains(connection.getReceiver()));
    commitEdits(ns1, 1);
    assertThat(requestForOneSecond(ns1, jn1, false)).contains("has not yet stored that list");
    requestForOneSecond(ns1, jn2, false);
    assertThat(getMemberIds(ns1)).containsExactly("jn2", "jn3", "jn4", "jn5");
  }

  @Test
  void nextWriterSupersedesAnUnfinishedChangeBeforeItMakesAnother() {
    requestStep(ns1, jn4, true);
    runUntil(jn4::isVoter);
    disconnect(ns2, jn4);
    dropMessagesIf(
        (connection, message) ->
            message instanceof Message.StoreAdmissions
                && connection.getSender() == ns1.node
                && connection.getReceiver() != jn4);
    while (!getMemberIds(ns1).contains("jn4")) {
      requestStep(ns1, jn4, true);
    }
    assertThat(getVersion(jn4)).isGreaterThan(getVersion(jn1));
    ns1.node.kill();
    runUntil(ns2::isActive);

    // The majority jn1, jn3 and jn4 of the unfinished list is disjoint from jn2 and jn5, which are
    // a majority after two further changes.
    dropMessages(message -> message instanceof Message.StoreAdmissions);
    assertThat(requestForOneSecond(ns2, jn1, false)).contains("[jn1, jn2, jn3] has not yet stored");
  }

  @Test
  void diskThatPredatesAListDoesNotVoteAlthoughItsLogIsCurrent() {
    requestStep(ns1, jn4, true);
    runUntil(jn4::isVoter);
    SimulatedDisk oldDisk = jn1.getDisk().copyDurable();
    add(ns1, jn4);
    disconnect(ns1, jn1);
    jn1.replaceDisk(oldDisk);
    jn1.start();
    runUntil(() -> jn1.getStatus() != null);
    assertThat(jn1.getStatus().voter()).isFalse();
  }

  @Test
  void changeAfterAPurgeWaitsForCheckpointCopiesOnTheNewMajority() {
    commitEdits(ns1, 30);
    List.of(ns1, ns2).forEach(server -> server.node.callClient(client -> client.purge(20)));
    runUntil(() -> jn1.getStatus().purgedTxid() > 1);
    checkpoint = new StoredCheckpoint(new LogPosition(1, 20), Set.of("jn1", "jn2", "jn5"));
    assertThat(requestForOneSecond(ns1, jn4, true)).contains("confirmed a checkpoint");
    checkpoint = new StoredCheckpoint(new LogPosition(1, 1), Set.copyOf(ALL_IDS));
    assertThat(requestForOneSecond(ns1, jn4, true)).contains("confirmed a checkpoint");
    checkpoint = new StoredCheckpoint(new LogPosition(1, 20), Set.of("jn1", "jn2", "jn4"));
    add(ns1, jn4);
    checkpoint = new StoredCheckpoint(new LogPosition(1, 20), Set.of("jn1", "jn2"));
    assertThat(requestForOneSecond(ns1, jn1, false)).contains("confirmed a checkpoint");
  }

  @Test
  void purgeThatWasCountedOnAnEarlierListHasNoEffect() {
    commitEdits(ns1, 30);
    List<String> countedIds = getMemberIds(ns2);
    dropMessagesIf(
        (connection, message) ->
            connection.getReceiver() == ns2.node
                && message instanceof Message.Status
                && jn5.getStatus().promisedEpoch() == 0);
    add(ns1, jn4);
    ns2.node.callClient(client -> client.purge(20, countedIds));
    runMillis(200);
    assertThat(getMemberIds(ns2)).isEqualTo(countedIds);

    add(ns1, jn5);
    runUntil(() -> getMemberIds(ns2).equals(ALL_IDS));
    ns2.node.callClient(client -> client.purge(20, countedIds));
    runMillis(200);
    assertThat(cluster.getMembers()).allMatch(server -> server.getStatus().purgedTxid() == 0);

    ns2.node.callClient(client -> client.purge(20, ALL_IDS));
    runUntil(() -> jn1.getStatus().purgedTxid() > 0);
  }
}
