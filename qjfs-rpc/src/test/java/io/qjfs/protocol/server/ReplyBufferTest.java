package io.qjfs.protocol.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.qjfs.common.memory.HeapShare;
import io.qjfs.protocol.wire.ErrorType;
import java.util.ArrayDeque;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReplyBufferTest {
  private static final int LIMIT_BYTES =
      (int) Math.min(128 << 20, HeapShare.REPLIES.getLimitBytes());

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ReplyEncoder first = new ReplyEncoder(tasks::add);
  private final ReplyEncoder second = new ReplyEncoder(tasks::add);

  @AfterEach
  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  @Test
  void refusesTheLocationsOfTheLargestFileWithTheHighestReplication() {
    var body = first.beginBody();

    assertThatExceptionOfType(ReplyLimitException.class)
        .isThrownBy(
            () -> {
              for (int block = 0; block < 10_000; block++) {
                body.writeZero(512 * 200);
              }
            })
        .matches(failure -> failure.toRemoteError().hasType(ErrorType.IO));
    runTasks();
    assertThat(body.capacity()).isLessThan(1 << 20);
  }

  @Test
  void eventLoopsShareTheLimit() {
    first.beginBody().ensureWritable(LIMIT_BYTES / 4 * 3);

    assertThatExceptionOfType(ReplyLimitException.class)
        .isThrownBy(() -> second.beginBody().ensureWritable(LIMIT_BYTES / 2))
        .matches(failure -> failure.toRemoteError().hasType(ErrorType.RETRIABLE));
    runTasks();
    assertThat(second.beginBody().ensureWritable(LIMIT_BYTES / 2).capacity())
        .isGreaterThan(LIMIT_BYTES / 2);
  }
}
