// Measures RpcServer alone; see journal/rpc-server.md.
//   java -cp CLASSPATH RpcBenchmark.java server PORT LOOP_COUNT
//   java -cp CLASSPATH RpcBenchmark.java calls PORT CONNECTION_COUNT PIPELINE_DEPTH
//   java -cp CLASSPATH RpcBenchmark.java connect PORT CONNECTION_COUNT
//   java -cp CLASSPATH RpcBenchmark.java flood PORT CONNECTION_COUNT ENTRIES_PER_REPLY
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.Authentication;
import io.qjfs.protocol.GroupResolver;
import io.qjfs.protocol.ProtoReader;
import io.qjfs.protocol.ProtoWriter;
import io.qjfs.protocol.Protocols;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.RpcHandler;
import io.qjfs.protocol.RpcLimits;
import io.qjfs.protocol.RpcServer;
import java.lang.management.ManagementFactory;

InetSocketAddress address;

void main(String[] arguments) throws Exception {
  int[] values = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
  address = new InetSocketAddress(InetAddress.getLoopbackAddress(), values[0]);
  switch (arguments[0]) {
    case "server" -> runServer(values[1]);
    case "calls" -> measureCalls(values[1], values[2]);
    case "connect" -> measureConnections(values[1]);
    default -> measureFlood(values[1], values[2]);
  }
}

void runServer(int loopCount) throws Exception {
  RpcServer.start(
      address,
      Transport.newEventLoopGroup("rpc", loopCount),
      _ -> new Handler(),
      Authentication.createSimple(new GroupResolver(Map.of())),
      RpcLimits.DEFAULT);
  Thread.sleep(Duration.ofMinutes(5));
}

/**
 * Replies with the requested number of entries that resemble a file status; 0 requests counters.
 */
static class Handler implements RpcHandler {
  static final byte[] NAME = new byte[20];
  final List<RpcCall> batch = new ArrayList<>();

  @Override
  public void handleCall(RpcCall call) {
    batch.add(call);
  }

  @Override
  public void handleReadComplete() {
    batch.forEach(this::sendReply);
    batch.clear();
  }

  void sendReply(RpcCall call) {
    if (!call.getConnection().isWritable() && !Boolean.getBoolean("ignoreWritable")) {
      call.getConnection().runWhenWritable(() -> sendReply(call));
      return;
    }
    ByteBuf reply = call.beginReply();
    int entryCount = new ProtoReader(call.getRequest()).readInt();
    if (entryCount == 0) {
      var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
      long[] ids =
          Thread.getAllStackTraces().keySet().stream()
              .filter(thread -> thread.getName().startsWith("rpc"))
              .mapToLong(Thread::threadId)
              .toArray();
      reply.writeLong(LongStream.of(threads.getThreadCpuTime(ids)).sum());
      reply.writeLong(LongStream.of(threads.getThreadAllocatedBytes(ids)).sum());
    }
    for (int entry = 0; entry < entryCount; entry++) {
      int contentIndex = ProtoWriter.beginMessage(reply, 1);
      for (int field = 1; field <= 3; field++) {
        ProtoWriter.writeBytesField(reply, field, NAME);
      }
      for (int field = 4; field <= 15; field++) {
        ProtoWriter.writeVarintField(reply, field, 1L << 4 * (field - 4));
      }
      ProtoWriter.endMessage(reply, contentIndex);
    }
    call.sendReply();
  }
}

byte[] encodeFrames(int count, int callId, List<Consumer<ByteBuf>> messages) {
  ByteBuf frame = Unpooled.buffer().writeInt(0);
  int headerIndex = ProtoWriter.beginDelimited(frame);
  ProtoWriter.writeZigZagField(frame, 3, callId);
  ProtoWriter.writeBytesField(frame, 4, new byte[16]);
  ProtoWriter.endMessage(frame, headerIndex);
  for (var message : messages) {
    int contentIndex = ProtoWriter.beginDelimited(frame);
    message.accept(frame);
    ProtoWriter.endMessage(frame, contentIndex);
  }
  frame.setInt(0, frame.writerIndex() - 4);
  return ByteBufUtil.getBytes(
      Unpooled.copiedBuffer(Collections.nCopies(count, frame).toArray(ByteBuf[]::new)));
}

byte[] encodeCalls(int count, int entryCount) {
  return encodeFrames(
      count,
      1_000_000,
      List.of(
          header -> {
            ProtoWriter.writeStringField(header, 1, "getListing");
            ProtoWriter.writeStringField(header, 2, Protocols.CLIENT);
          },
          request -> {
            ProtoWriter.writeVarint(request, entryCount);
            request.writeZero(160);
          }));
}

byte[] encodeHandshake(String user, byte[] calls) {
  byte[] context =
      encodeFrames(
          1,
          -3,
          List.of(
              message -> {
                int contentIndex = ProtoWriter.beginMessage(message, 2);
                ProtoWriter.writeStringField(message, 1, user);
                ProtoWriter.endMessage(message, contentIndex);
              }));
  return ByteBufUtil.getBytes(
      Unpooled.wrappedBuffer(new byte[] {'h', 'r', 'p', 'c', 9, 0, 0}, context, calls));
}

SocketChannel openChannel(byte[] handshake) throws IOException {
  SocketChannel channel = SocketChannel.open(address);
  channel
      .setOption(StandardSocketOptions.TCP_NODELAY, true)
      .setOption(StandardSocketOptions.SO_LINGER, 0);
  channel.write(ByteBuffer.wrap(handshake));
  return channel;
}

ByteBuffer readFully(SocketChannel channel, ByteBuffer buffer) throws IOException {
  for (buffer.clear(); buffer.hasRemaining(); ) {
    if (channel.read(buffer) < 0) {
      throw new EOFException();
    }
  }
  return buffer;
}

ByteBuffer sendSingleCall(int entryCount) throws IOException {
  try (SocketChannel channel = openChannel(encodeHandshake("probe", encodeCalls(1, entryCount)))) {
    return readFully(
        channel, ByteBuffer.allocate(readFully(channel, ByteBuffer.allocate(4)).getInt(0)));
  }
}

String formatCost(ByteBuffer before, long count) throws IOException {
  ByteBuffer after = sendSingleCall(0);
  int index = after.limit() - 16;
  return "cpuNanos=%d allocatedBytes=%d"
      .formatted(
          (after.getLong(index) - before.getLong(index)) / count,
          (after.getLong(index + 8) - before.getLong(index + 8)) / count);
}

void measureCalls(int connectionCount, int depth) throws Exception {
  ByteBuffer replies = ByteBuffer.allocateDirect((sendSingleCall(3).limit() + 4) * depth);
  ByteBuffer calls = ByteBuffer.wrap(encodeCalls(depth, 3));
  List<SocketChannel> channels = new ArrayList<>();
  for (int index = 0; index < connectionCount; index++) {
    channels.add(openChannel(encodeHandshake("user" + index, calls.array())));
  }
  for (int round = 0; round < 2; round++) {
    ByteBuffer before = sendSingleCall(0);
    long count = 0;
    for (long end = System.nanoTime() + 2_000_000_000L;
        System.nanoTime() < end;
        count += connectionCount * depth) {
      for (SocketChannel channel : channels) {
        readFully(channel, replies);
        channel.write(calls.clear());
      }
    }
    if (round == 1) {
      IO.println(
          "depth=" + depth + " callsPerSecond=" + count / 2 + " " + formatCost(before, count));
    }
  }
}

void measureConnections(int connectionCount) throws Exception {
  int replyBytes = sendSingleCall(1).limit() + 4;
  var handshakes =
      IntStream.range(0, connectionCount)
          .mapToObj(index -> encodeHandshake("user" + index % 5500, encodeCalls(1, 1)))
          .toList();
  for (int round = 0; round < 4; round++) {
    ByteBuffer before = sendSingleCall(0);
    var channels = new ConcurrentLinkedQueue<SocketChannel>();
    long start = System.nanoTime();
    try (var threads = Executors.newCachedThreadPool()) {
      handshakes.stream()
          .gather(Gatherers.windowFixed(connectionCount / 3 + 1))
          .forEach(
              part ->
                  threads.submit(
                      () -> {
                        List<SocketChannel> opened = new ArrayList<>();
                        for (byte[] handshake : part) {
                          opened.add(openChannel(handshake));
                        }
                        for (SocketChannel channel : opened) {
                          readFully(channel, ByteBuffer.allocate(replyBytes));
                        }
                        return channels.addAll(opened);
                      }));
    }
    IO.println(
        "answered="
            + channels.size()
            + " millis="
            + (System.nanoTime() - start) / 1_000_000
            + " "
            + formatCost(before, connectionCount));
    for (SocketChannel channel : channels) {
      channel.close();
    }
    Thread.sleep(1000);
  }
}

void measureFlood(int connectionCount, int entryCount) throws Exception {
  ByteBuffer reply = ByteBuffer.allocate(sendSingleCall(1).limit() + 4);
  var threads = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  for (int index = 0; index < connectionCount; index++) {
    SocketChannel channel = openChannel(encodeHandshake("flood", new byte[0]));
    ByteBuffer calls = ByteBuffer.wrap(encodeCalls(1000, entryCount));
    ByteBuffer replies = ByteBuffer.allocateDirect(1 << 20);
    threads.submit(
        () -> {
          while (true) {
            channel.write(calls.clear());
          }
        });
    threads.submit(
        () -> {
          while (true) {
            readFully(channel, replies);
          }
        });
  }
  Thread.sleep(2000);
  SocketChannel channel = openChannel(encodeHandshake("other", new byte[0]));
  ByteBuffer call = ByteBuffer.wrap(encodeCalls(1, 1));
  List<Long> micros = new ArrayList<>();
  for (long end = System.nanoTime() + 3_000_000_000L; System.nanoTime() < end; Thread.sleep(1)) {
    long start = System.nanoTime();
    channel.write(call.clear());
    readFully(channel, reply);
    // Adds the samples that a slow call has displaced.
    for (long value = (System.nanoTime() - start) / 1000; value > 0; value -= 1000) {
      micros.add(value);
    }
  }
  Collections.sort(micros);
  IO.println(
      "p50Micros="
          + micros.get(micros.size() / 2)
          + " p99Micros="
          + micros.get(micros.size() * 99 / 100));
}
