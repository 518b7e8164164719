package io.qjfs.namespace.subtree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.fail;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.NotReadyException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SuspendedWalksTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();
  private final CallContext context = namespace.methods.newContext();
  private final SuspendedWalks<String, String> walks = new SuspendedWalks<>(() -> 0);
  private long size = 1_000_000;

  /** A nested slice stands for one that runs on another event loop at the same time. */
  @Test
  void equalCallDoesNotReplaceRunningWalk() throws NotReadyException {
    runUnfinishedSlice("alice", "key", "first", () -> {});
    runUnfinishedSlice(
        "alice",
        "key",
        "second",
        () -> runUnfinishedSlice("alice", "key", "third", () -> fail("Concurrent slice")));

    assertThat(walks.finishWalk(context, "alice", size, "key", "fourth", (_, _) -> true))
        .isEqualTo("first");
  }

  @Test
  void oneUserCannotOccupyAllWalks() throws NotReadyException {
    for (int index = 0; index < 100; index++) {
      assertThat(runUnfinishedSlice("alice", "key" + index, "", () -> {})).isEqualTo(index < 4);
    }
    assertThat(runUnfinishedSlice("bob", "other", "", () -> {})).isTrue();

    walks.finishWalk(context, "alice", size, "key0", "", (_, _) -> true);
    assertThat(runUnfinishedSlice("alice", "key4", "", () -> {})).isTrue();
  }

  @Test
  void smallWalkDoesNotWaitForLargeOnes() {
    for (int index = 0; index < 40; index++) {
      assertThat(runUnfinishedSlice("user" + index, "key" + index, "", () -> {}))
          .isEqualTo(index < 32);
    }
    size = 500;
    assertThat(runUnfinishedSlice("bob", "other", "", () -> {})).isTrue();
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
            () -> walks.finishWalk(context, user, size, key, initialState, slice))
        .hasProgress();
  }
}
