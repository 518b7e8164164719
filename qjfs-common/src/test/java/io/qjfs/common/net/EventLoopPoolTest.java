package io.qjfs.common.net;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A lost wake-up makes these tests time out. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopPoolTest {
  private static final int LOOP_COUNT = 6;

  @AutoClose private final EventLoopPool pool = new EventLoopPool("pool-test");
  private final EventLoopGroup group = pool.newGroup(LOOP_COUNT);
  private final List<EventLoop> loops = Stream.generate(group::next).limit(LOOP_COUNT).toList();
  private final int[] taskCounts = new int[LOOP_COUNT];

  @Test
  void runsEachTaskOnceAndOneAtATimePerLoop() throws InterruptedException {
    int expectedCount = 0;
    for (int round = 0; round < 2000; round++) {
      var done = new CountDownLatch(1 + round % 8);
      for (long chain = done.getCount(); chain > 0; chain--) {
        submitChain(round % 20, done);
        expectedCount += round % 20 + 1;
      }
      done.await();
    }
    assertThat(Arrays.stream(taskCounts).sum()).isEqualTo(expectedCount);
  }

  @Test
  void priorityLoopsRunEachTaskAndStarveNoOtherLoop() throws InterruptedException {
    EventLoop first = pool.newPriorityLoop().next();
    EventLoop second = pool.newPriorityLoop().next();
    for (int round = 0; round < 500; round++) {
      var isOtherLoopDone = new AtomicBoolean();
      var done = new CountDownLatch(1);
      alternateLoops(first, second, isOtherLoopDone, done);
      loops.get(round % LOOP_COUNT).execute(() -> isOtherLoopDone.set(true));
      done.await();
    }
  }

  private static void alternateLoops(
      EventLoop current, EventLoop next, AtomicBoolean shouldStop, CountDownLatch done) {
    current.execute(
        () -> {
          if (shouldStop.get()) {
            done.countDown();
          } else {
            alternateLoops(next, current, shouldStop, done);
          }
        });
  }

  private void submitChain(int remainingCount, CountDownLatch done) {
    Random random = ThreadLocalRandom.current();
    int index = random.nextInt(LOOP_COUNT);
    long pauseNanos = random.nextInt(200) == 0 ? random.nextLong(1_000_000) : 0;
    Runnable task =
        () -> {
          int count = taskCounts[index];
          LockSupport.parkNanos(pauseNanos);
          taskCounts[index] = count + (int) loops.stream().filter(EventLoop::inEventLoop).count();
          if (remainingCount == 0) {
            done.countDown();
          } else {
            submitChain(remainingCount - 1, done);
          }
        };
    if (random.nextInt(30) == 0) {
      loops.get(index).schedule(task, random.nextInt(200), MICROSECONDS);
    } else {
      loops.get(index).execute(task);
    }
  }

  @Test
  void blockedLoopsHoldUpNoTaskTimerOrSocketOfAnother() throws Exception {
    EventLoop other = pool.newGroup(1).next();
    var release = new CompletableFuture<Boolean>();
    try (Socket socket = connectToEcho(other)) {
      for (EventLoop loop : loops) {
        var timer = new CompletableFuture<Boolean>();
        loop.execute(
            () -> {
              other.schedule(() -> timer.complete(true), 5, MILLISECONDS);
              release.join();
            });
        assertThat(timer.get(20_000, MILLISECONDS)).isTrue();
        assertEcho(socket, 1);
      }
    } finally {
      release.complete(true);
    }
  }

  @Test
  void deliversInputThatOnePollLeavesInTheSocket() throws IOException {
    try (Socket socket = connectToEcho(loops.getFirst())) {
      for (int length = 1; length < 1000; length++) {
        assertEcho(socket, length);
      }
    }
  }

  @Test
  void closeEndsSocketsAndThreads() throws Exception {
    try (Socket socket = connectToEcho(loops.getFirst())) {
      assertEcho(socket, 1);
      pool.close();
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThatThrownBy(() -> group.execute(() -> {}))
        .isInstanceOf(RejectedExecutionException.class);
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("pool-test")) {
        thread.join();
      }
    }
  }

  private static void assertEcho(Socket socket, int length) throws IOException {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    socket.getOutputStream().write(bytes);
    assertThat(socket.getInputStream().readNBytes(length)).isEqualTo(bytes);
  }

  private static Socket connectToEcho(EventLoop loop) throws IOException {
    Channel server =
        Transport.newServerBootstrap(loop, loop)
            .childOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(100).maxMessagesPerRead(1))
            .childHandler(new EchoHandler())
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    var socket = new Socket();
    socket.setSoTimeout(20_000);
    socket.connect(server.localAddress());
    return socket;
  }

  @ChannelHandler.Sharable
  private static final class EchoHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      context.writeAndFlush(message, context.voidPromise());
    }
  }
}
