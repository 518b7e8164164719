package io.qjfs.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SuspendedWalksTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();
  private final CallContext context = namespace.methods.newContext();
  private final SuspendedWalks<String, String> walks = new SuspendedWalks<>();

  /** A nested slice stands for one that runs on another event loop at the same time. */
  @Test
  void equalCallDoesNotOverwriteWalkWithMoreSlices() throws NotReadyException {
    runUnfinishedSlice("slow", () -> {});
    runUnfinishedSlice(
        "unused",
        () -> {
          for (int count = 0; count < 5; count++) {
            runUnfinishedSlice("fast", () -> {});
          }
        });

    assertThat(walks.finishWalk(context, "key", "unused", (_, _) -> true)).isEqualTo("fast");
  }

  private void runUnfinishedSlice(String initialState, Runnable action) {
    SuspendedWalks.Slice<String> slice =
        (_, _) -> {
          action.run();
          return false;
        };
    assertThatThrownBy(() -> walks.finishWalk(context, "key", initialState, slice))
        .isInstanceOf(NotReadyException.class);
  }
}
