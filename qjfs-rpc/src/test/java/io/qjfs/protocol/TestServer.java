package io.qjfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.server.RpcStatistics;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** An RpcServer whose behavior the method name selects, and its clients. */
public final class TestServer implements RpcHandler, AutoCloseable {
  public static final int LARGE_REPLY_BYTES = 1 << 20;
  public static final GroupResolver GROUPS = new GroupResolver(Map.of("alice", List.of("staff")));

  public final AtomicInteger pingCount = new AtomicInteger();
  public final AtomicInteger largeReplyCount = new AtomicInteger();
  public volatile boolean isOverloaded;
  public final EventLoopGroup group;
  public final RpcServer server;
  private final BlockingQueue<RpcCall> heldCalls = new LinkedBlockingQueue<>();
  private final Map<RpcCall, EventExecutor> heldCallLoops = new ConcurrentHashMap<>();
  private final List<RpcCall> batch = new ArrayList<>();
  private final List<TestClient> clients = new ArrayList<>();

  public TestServer(RpcLimits limits) throws IOException {
    this(limits, Authentication.createSimple(GROUPS));
  }

  public TestServer(RpcLimits limits, Authentication authentication) throws IOException {
    this(limits, authentication, 1);
  }

  /** The method "large" requires that {@code loopCount} is 1. */
  public TestServer(RpcLimits limits, Authentication authentication, int loopCount)
      throws IOException {
    group = Transport.newEventLoopGroup("test", loopCount);
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = RpcServer.start(address, group, _ -> this, authentication, limits);
  }

  @Override
  public void handleCall(RpcCall call) {
    switch (call.getMethod()) {
      case "echo" -> sendEcho(call);
      case "hold" -> {
        heldCallLoops.put(call, ThreadExecutorMap.currentExecutor());
        heldCalls.add(call);
      }
      case "large" -> batch.add(call);
      case "throw" -> throw new IllegalStateException("handler failure");
      default -> call.sendError(new RemoteError(ErrorType.NO_SUCH_METHOD, call.getMethod()));
    }
  }

  @Override
  public void handlePing(RpcConnection connection) {
    pingCount.incrementAndGet();
  }

  @Override
  public void handleReadComplete() {
    while (!batch.isEmpty()) {
      sendLargeReply(batch.removeFirst());
    }
  }

  @Override
  public boolean isOverloaded() {
    return isOverloaded;
  }

  private void sendLargeReply(RpcCall call) {
    if (!call.getConnection().isWritable()) {
      call.getConnection().runWhenWritable(() -> sendLargeReply(call));
    } else if (call.isConnectionOpen()) {
      largeReplyCount.incrementAndGet();
      call.beginReply().writeZero(LARGE_REPLY_BYTES);
      call.sendReply();
    }
  }

  private static void sendEcho(RpcCall call) {
    call.beginReply().writeBytes(call.borrowRequest());
    call.sendReply();
  }

  public RpcCall takeHeldCall() throws InterruptedException {
    RpcCall call = heldCalls.poll(TestClient.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    assertThat(call).isNotNull();
    return call;
  }

  public void completeCall(RpcCall call) {
    completeCall(call, false);
  }

  public void completeCall(RpcCall call, boolean isEncoded) {
    Runnable task =
        isEncoded
            ? () -> call.sendEncodedReply(Unpooled.directBuffer().writeBytes(call.getRequest()))
            : () -> sendEcho(call);
    heldCallLoops.get(call).submit(task).syncUninterruptibly();
  }

  /** Counts after enough event loop iterations to have read everything sent so far. */
  public int countHeldCalls() throws IOException {
    runIterations();
    return heldCalls.size();
  }

  public void runIterations() throws IOException {
    TestClient client = connectAs("other");
    for (int index = 0; index < 100; index++) {
      client.sendCalls(1, "echo").readReply();
    }
  }

  public TestClient connect() throws IOException {
    clients.add(new TestClient(server.getAddress()));
    return clients.getLast();
  }

  public TestClient connectAs(String user) throws IOException {
    return connect().sendBytes(TestClient.PREAMBLE, TestClient.encodeContext(user, ""));
  }

  public void waitUntil(Predicate<RpcStatistics> condition) throws InterruptedException {
    for (int attempt = 0; !condition.test(server.getStatistics()); attempt++) {
      assertThat(attempt).as("%s", server.getStatistics()).isLessThan(TestClient.TIMEOUT_MILLIS);
      Thread.sleep(1);
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (TestClient client : clients) {
      client.close();
    }
    Transport.shutdownGroup(group);
  }
}
