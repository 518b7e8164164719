package io.qjfs.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** An RpcServer on one event loop, whose behavior the method name selects, and its clients. */
final class TestServer implements RpcHandler, AutoCloseable {
  static final int LARGE_REPLY_BYTES = 1 << 20;
  static final GroupResolver GROUPS = new GroupResolver(Map.of("alice", List.of("staff")));

  final AtomicInteger pingCount = new AtomicInteger();
  final AtomicInteger largeReplyCount = new AtomicInteger();
  final EventLoopGroup group = Transport.newEventLoopGroup("test", 1);
  final RpcServer server;
  private final BlockingQueue<RpcCall> heldCalls = new LinkedBlockingQueue<>();
  private final List<RpcCall> batch = new ArrayList<>();
  private final List<TestClient> clients = new ArrayList<>();

  TestServer(RpcLimits limits) throws IOException {
    this(limits, Authentication.createSimple(GROUPS));
  }

  TestServer(RpcLimits limits, Authentication authentication) throws IOException {
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server = RpcServer.start(address, group, _ -> this, authentication, limits);
  }

  @Override
  public void handleCall(RpcCall call) {
    switch (call.getMethod()) {
      case "echo" -> sendEcho(call);
      case "hold" -> heldCalls.add(call);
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
    batch.forEach(this::sendLargeReply);
    batch.clear();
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

  RpcCall takeHeldCall() throws InterruptedException {
    RpcCall call = heldCalls.poll(TestClient.TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    assertThat(call).isNotNull();
    return call;
  }

  void completeCall(RpcCall call) {
    group.submit(() -> sendEcho(call)).syncUninterruptibly();
  }

  /** Counts after enough event loop iterations to have read everything sent so far. */
  int countHeldCalls() throws IOException {
    runIterations();
    return heldCalls.size();
  }

  void runIterations() throws IOException {
    TestClient client = connectAs("other");
    for (int index = 0; index < 100; index++) {
      client.sendCalls(1, "echo").readReply();
    }
  }

  TestClient connect() throws IOException {
    clients.add(new TestClient(server.getAddress()));
    return clients.getLast();
  }

  TestClient connectAs(String user) throws IOException {
    return connect().sendBytes(TestClient.PREAMBLE, TestClient.encodeContext(user, ""));
  }

  void waitUntil(Predicate<RpcStatistics> condition) throws InterruptedException {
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
