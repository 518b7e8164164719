package io.qjfs.namespace.subtree;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.fail;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.namespace.request.Outcomes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SuspendedWalksTest {
  private static final int INODE_COUNT = 100_000;

  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();
  private final CallContext context = namespace.methods.newContext();
  private long timeMillis;
  private final SuspendedWalks<String, String> walks = new SuspendedWalks<>(() -> timeMillis);

  /** A nested slice stands for one that runs on another event loop at the same time. */
  @Test
  void equalCallDoesNotReplaceRunningWalk() throws NotReadyException {
    runUnfinishedSlice("alice", "key", "first", () -> {});
    runUnfinishedSlice(
        "alice",
        "key",
        "second",
        () -> runUnfinishedSlice("alice", "key", "third", () -> fail("Concurrent slice")));

    assertThat(walks.finishWalk(context, "alice", INODE_COUNT, "key", "fourth", (_, _) -> true))
        .isEqualTo("first");
  }

  @Test
  void oneUserCannotOccupyAllWalks() throws NotReadyException {
    for (int index = 0; index < 100; index++) {
      assertThat(runUnfinishedSlice("alice", "key" + index, "", () -> {})).isEqualTo(index < 4);
    }
    assertThat(runUnfinishedSlice("bob", "other", "", () -> {})).isTrue();

    walks.finishWalk(context, "alice", INODE_COUNT, "key0", "", (_, _) -> true);
    assertThat(runUnfinishedSlice("alice", "key4", "", () -> {})).isTrue();
  }

  @Test
  void walkSurvivesTheLongestBackoffOfItsClient() throws Exception {
    namespace.makeDirectory(ALICE, "/tree", 0777);
    for (int index = 0; index < 1500; index++) {
      namespace.makeDirectory(ALICE, "/tree/" + index, 0777);
    }
    Change delete = namespace.parseChange(BOB, "delete", "src: '/tree' recursive: true");
    assertThatThrownBy(() -> namespace.prepareChange(delete, true))
        .isInstanceOf(NotReadyException.class);
    namespace.advanceSeconds(45);
    namespace.prepareChange(delete, true);
    assertThat(namespace.commitChange("delete", delete)).isEqualTo(Outcomes.TRUE);
  }

  @Test
  void smallWalkDoesNotWaitForLargeOnes() {
    fillTable();
    assertThatThrownBy(() -> walks.finishWalk(context, "bob", 500, "small", "", (_, _) -> false))
        .isInstanceOfSatisfying(NotReadyException.class, e -> assertThat(e.hasProgress()).isTrue());
  }

  @Test
  void walksWithoutAWaitingCallBlockNoOther() throws Exception {
    for (int round = 0; round < 10; round++) {
      fillTable();
      timeMillis += 2000;
    }
  }

  private void fillTable() {
    for (int index = 0; index < 40; index++) {
      String key = timeMillis + "/" + index;
      assertThat(runUnfinishedSlice("user" + index, key, "", () -> {})).isEqualTo(index < 32);
    }
  }

  /** Returns whether the walk is admitted. */
  private boolean runUnfinishedSlice(
      String user, String key, String initialState, Runnable action) {
    SuspendedWalks.Slice<String> slice =
        (_, _) -> {
          action.run();
          return false;
        };
    return catchThrowableOfType(
            NotReadyException.class,
            () -> walks.finishWalk(context, user, INODE_COUNT, key, initialState, slice))
        .hasProgress();
  }
}
