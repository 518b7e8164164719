package io.qjfs.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SuspendedWalksTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();
  private final CallContext context = namespace.methods.newContext();
  private final SuspendedWalks<String, String> walks = new SuspendedWalks<>();

  /** A nested slice stands for one that runs on another event loop at the same time. */
  @Test
  void equalCallDoesNotReplaceRunningWalk() throws NotReadyException {
    runUnfinishedSlice("alice", "key", "first", () -> {});
    runUnfinishedSlice(
        "alice",
        "key",
        "second",
        () -> runUnfinishedSlice("alice", "key", "third", () -> fail("Concurrent slice")));

    assertThat(walks.finishWalk(context, "alice", "key", "fourth", (_, _) -> true))
        .isEqualTo("first");
  }

  @Test
  void oneUserCannotOccupyAllWalks() throws NotReadyException {
    for (int index = 0; index < 100; index++) {
      assertThat(runUnfinishedSlice("alice", "key" + index, "", () -> {})).isEqualTo(index < 4);
    }
    assertThat(runUnfinishedSlice("bob", "other", "", () -> {})).isTrue();

    walks.finishWalk(context, "alice", "key0", "", (_, _) -> true);
    assertThat(runUnfinishedSlice("alice", "key4", "", () -> {})).isTrue();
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
            () -> walks.finishWalk(context, user, key, initialState, slice))
        .hasProgress();
  }
}
