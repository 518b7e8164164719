// Compares TcpSocket with Netty's EpollSocketChannel on an echo server; see
// journal/custom-sockets.md.
//   java -cp CLASSPATH SocketBenchmark.java custom|netty PORT
//   java -cp CLASSPATH SocketBenchmark.java client PORT SERVER_PID
// Both servers have one event loop, whose listeners pass on TCP_NODELAY. They exit after 2 minutes.
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.UnixChannelOption;
import io.qjfs.protocol.socket.AcceptPacer;
import io.qjfs.protocol.socket.ListeningPort;
import io.qjfs.protocol.socket.SocketHandler;
import io.qjfs.protocol.socket.SocketLoop;
import io.qjfs.protocol.socket.TcpListener;
import io.qjfs.protocol.socket.TcpSocket;

static final int LISTENER_COUNT = 16;
static final int CONNECTION_COUNT = 10_000;
static final int CLIENT_THREAD_COUNT = 4;
static final int MESSAGE_BYTES = 200;
static final int CALLS_PER_CONNECTION = 15;

InetSocketAddress address;

void main(String[] arguments) throws Exception {
  address = new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(arguments[1]));
  if (arguments[0].equals("client")) {
    for (int round = 0; round < 3; round++) {
      measureRound(round, arguments[2]);
    }
    return;
  }
  ThreadFactory threads = Thread.ofPlatform().name("echo").daemon().factory();
  EventLoop loop = new MultiThreadIoEventLoopGroup(1, threads, EpollIoHandler.newFactory()).next();
  SocketLoop sockets = new SocketLoop(loop);
  ListeningPort port = arguments[0].equals("custom") ? new ListeningPort(address, 1) : null;
  for (int index = 0; index < LISTENER_COUNT; index++) {
    int socketIndex = index;
    if (port != null) {
      loop.submit(
              () ->
                  new TcpListener(
                      loop,
                      port,
                      socketIndex,
                      new AcceptPacer(loop),
                      (_, descriptor) -> new SocketEcho(sockets, descriptor)))
          .sync();
    } else {
      new ServerBootstrap()
          .group(loop)
          .channel(EpollServerSocketChannel.class)
          .option(UnixChannelOption.SO_REUSEPORT, true)
          .option(ChannelOption.SO_BACKLOG, 65_535)
          .option(new IntegerUnixChannelOption("TCP_NODELAY_" + index, 6, 1), 1)
          .childHandler(new ChannelEcho())
          .bind(address)
          .sync();
    }
  }
  IO.println("listening");
  Thread.sleep(Duration.ofMinutes(2));
}

static class ChannelEcho extends ChannelInboundHandlerAdapter {
  @Override
  public boolean isSharable() {
    return true;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    context.writeAndFlush(message, context.voidPromise());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }
}

static class SocketEcho implements SocketHandler {
  final TcpSocket socket;

  SocketEcho(SocketLoop loop, int descriptor) {
    socket = TcpSocket.adoptDescriptor(loop, descriptor, this);
  }

  @Override
  public void handleInput(byte[] array, int length) {
    socket.writeBuffer(ByteBufAllocator.DEFAULT.directBuffer(length).writeBytes(array, 0, length));
  }

  @Override
  public void handleOutputProgress() {}

  @Override
  public void handleDisconnect(IOException cause) {}
}

interface ConnectionStep {
  void runStep(int connectionIndex) throws IOException;
}

void measureRound(int round, String serverPid) throws Exception {
  SocketChannel[] channels = new SocketChannel[CONNECTION_COUNT];
  ConnectionStep send =
      index -> channels[index].write(ByteBuffer.allocate(MESSAGE_BYTES).putInt(0, index));
  ConnectionStep receive =
      index -> {
        ByteBuffer reply = ByteBuffer.allocate(MESSAGE_BYTES);
        if (channels[index].read(reply) != MESSAGE_BYTES || reply.getInt(0) != index) {
          throw new IOException("Wrong reply: connectionIndex=" + index);
        }
      };
  ConnectionStep connect =
      index -> {
        channels[index] = SocketChannel.open(address);
        send.runStep(index);
      };
  long startCpuNanos = readLoopCpuNanos(serverPid);
  long startNanos = System.nanoTime();
  runSteps(1, connect, receive);
  long connectNanos = System.nanoTime() - startNanos;
  long connectedCpuNanos = readLoopCpuNanos(serverPid);
  runSteps(CALLS_PER_CONNECTION, send, receive);
  System.out.printf(
      "round=%d connectMs=%.0f connectCpuMs=%.0f callCpuMicros=%.2f%n",
      round,
      connectNanos / 1e6,
      (connectedCpuNanos - startCpuNanos) / 1e6,
      (readLoopCpuNanos(serverPid) - connectedCpuNanos)
          / 1e3
          / CONNECTION_COUNT
          / CALLS_PER_CONNECTION);
  // A reset leaves no port in TIME_WAIT.
  runSteps(1, index -> channels[index].setOption(StandardSocketOptions.SO_LINGER, 0).close());
  Thread.sleep(500);
}

/** Each thread runs each step on all of its connections, repeatCount times. */
void runSteps(int repeatCount, ConnectionStep... steps) throws Exception {
  try (var executor = Executors.newFixedThreadPool(CLIENT_THREAD_COUNT)) {
    List<Future<?>> results = new ArrayList<>();
    for (int firstIndex : IntStream.range(0, CLIENT_THREAD_COUNT).toArray()) {
      results.add(
          executor.submit(
              () -> {
                for (int count = 0; count < repeatCount * steps.length; count++) {
                  for (int index = firstIndex;
                      index < CONNECTION_COUNT;
                      index += CLIENT_THREAD_COUNT) {
                    steps[count % steps.length].runStep(index);
                  }
                }
                return null;
              }));
    }
    for (Future<?> result : results) {
      result.get();
    }
  }
}

long readLoopCpuNanos(String serverPid) throws IOException {
  try (var tasks = Files.newDirectoryStream(Path.of("/proc", serverPid, "task"))) {
    for (Path task : tasks) {
      if (Files.readString(task.resolve("comm")).strip().equals("echo")) {
        return Long.parseLong(Files.readString(task.resolve("schedstat")).split(" ")[0]);
      }
    }
  }
  throw new IOException("No event loop thread: serverPid=" + serverPid);
}
