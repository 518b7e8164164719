package io.qjfs.protocol.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.qjfs.common.net.Transport;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AcceptPacerTest {
  private static final class FakeQueue implements AcceptPacer.AcceptQueue {
    AcceptPacer.Result result = AcceptPacer.Result.ACCEPTED;
    int backlog = Transport.ACCEPT_BACKLOG;
    int acceptCount;

    @Override
    public AcceptPacer.Result acceptConnection() {
      acceptCount++;
      return result;
    }

    @Override
    public void setBacklog(int connectionCount) {
      backlog = connectionCount;
    }
  }

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final AcceptPacer pacer = new AcceptPacer(channel.eventLoop());
  private final FakeQueue queue = new FakeQueue();

  @BeforeEach
  void abandonConnections() {
    channel.freezeTime();
    for (int count = 0; count < AcceptPacer.MIN_ABANDONED_COUNT; count++) {
      assertThat(pacer.tryDeferAccept(queue)).isFalse();
      pacer.recordAbandonedConnection();
    }
  }

  private void runPeriod(AcceptPacer.Result... results) {
    for (AcceptPacer.Result result : results) {
      queue.result = result;
      assertThat(pacer.tryDeferAccept(queue)).isTrue();
      channel.runPendingTasks();
    }
    channel.advanceTimeBy(AcceptPacer.PERIOD_MILLIS, TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }

  @Test
  void queuesShareTheAcceptsOfOnePoll() {
    var other = new FakeQueue();
    pacer.tryDeferAccept(other);

    runPeriod(AcceptPacer.Result.ACCEPTED);

    assertThat(queue.acceptCount)
        .isEqualTo(other.acceptCount)
        .isEqualTo(AcceptPacer.ACCEPTS_PER_POLL / 2);
    runPeriod();
    assertThat(pacer.tryDeferAccept(queue)).isFalse();
  }

  @Test
  void rarePollsAcceptMore() {
    assertThat(countAcceptsAfterMillis(3)).isEqualTo(6);
    assertThat(countAcceptsAfterMillis(100)).isEqualTo(AcceptPacer.MAX_ACCEPTS_PER_POLL);
  }

  private int countAcceptsAfterMillis(long millis) {
    channel.advanceTimeBy(millis, TimeUnit.MILLISECONDS);
    queue.acceptCount = 0;
    pacer.tryDeferAccept(queue);
    channel.runPendingTasks();
    return queue.acceptCount;
  }

  @Test
  void backlogIsShortFromTheExpiryOfQueuedConnectionsUntilTheQueueDrains() {
    runPeriod(AcceptPacer.Result.ABANDONED);
    runPeriod(AcceptPacer.Result.ACCEPTED);
    assertThat(queue.backlog).isEqualTo(AcceptPacer.SHORT_BACKLOG);

    runPeriod(AcceptPacer.Result.EMPTY);

    assertThat(queue.backlog).isEqualTo(Transport.ACCEPT_BACKLOG);
  }

  @Test
  void connectionsThatExpiredDuringAPauseDoNotShortenTheBacklog() {
    runPeriod(AcceptPacer.Result.ABANDONED, AcceptPacer.Result.ABANDONED, AcceptPacer.Result.EMPTY);

    assertThat(queue.backlog).isEqualTo(Transport.ACCEPT_BACKLOG);
  }
}
