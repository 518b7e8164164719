// Measures three bursts of simple connections and two with tokens;
// see journal/planned-handover.md.
//   java -cp CLASSPATH TokenBenchmark.java server PORT cold|warm
//   java -cp CLASSPATH TokenBenchmark.java client PORT:SERVER_PID...
import io.netty.channel.EventLoop;
import io.qjfs.common.config.KerberosConfig.Protection;
import io.qjfs.common.net.EventLoopPool;
import io.qjfs.common.net.Transport;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Authentication;
import io.qjfs.protocol.auth.GroupResolver;
import io.qjfs.protocol.auth.PrincipalMapper;
import io.qjfs.protocol.auth.SaslAcceptor;
import io.qjfs.protocol.auth.TokenVerifier;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.ReplyHandler;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.client.RpcTimeouts;
import io.qjfs.protocol.server.RpcLimits;
import io.qjfs.protocol.server.RpcServer;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.warmup.TokenWarmUp;
import org.apache.hadoop.security.proto.SecurityProtos.TokenProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

static final int CONNECTION_COUNT = 10_000;
static final ByteString SECRET = ByteString.copyFromUtf8("0123456789abcdef0123456789abcdef");

/** One AES-128 key of zeros for qjfs/host@REALM. */
static final String KEYTAB =
    "050200000032000200055245414c4d0004716a66730004686f737400000001000000000100110010"
        + "00".repeat(16);

void main(String[] arguments) throws Exception {
  if (arguments[0].equals("server")) {
    startServer(Integer.parseInt(arguments[1]), arguments[2].equals("warm"));
    Thread.sleep(Duration.ofMinutes(5));
    return;
  }
  List<RpcClient> clients = new ArrayList<>();
  for (var loop : Transport.newEventLoopGroup("client", 5)) {
    clients.add(new RpcClient((EventLoop) loop, RpcTimeouts.STOCK_DEFAULTS));
  }
  for (String target : List.of(arguments).subList(1, arguments.length)) {
    ProcessHandle server = ProcessHandle.of(Long.parseLong(target.split(":")[1])).orElseThrow();
    IO.print(target + " elapsedMillis/serverCpuMillis:");
    for (int round = 0; round < 5; round++) {
      Duration startCpu = server.info().totalCpuDuration().orElseThrow();
      long millis = measureBurst(clients, Integer.parseInt(target.split(":")[0]), round >= 3);
      Duration cpu = server.info().totalCpuDuration().orElseThrow().minus(startCpu);
      IO.print(" " + millis + "/" + cpu.toMillis());
      Thread.sleep(1500);
    }
    IO.println();
  }
}

void startServer(int port, boolean warmsUp) throws IOException {
  var token = new TokenVerifier.VerifiedToken("alice", "", SECRET.toByteArray());
  Path keytab = Files.write(Files.createTempFile("keytab", ""), HexFormat.of().parseHex(KEYTAB));
  var acceptor =
      new SaslAcceptor(
          "qjfs/host@REALM",
          keytab,
          Protection.AUTHENTICATION,
          PrincipalMapper.FIRST_COMPONENT,
          _ -> token);
  if (warmsUp) {
    TokenWarmUp.runHandshakes("qjfs/host@REALM", keytab, 20_000);
  }
  var groups = new GroupResolver(Map.of("alice", Set.of()));
  RpcServer.start(
      new InetSocketAddress("127.0.0.1", port),
      new EventLoopPool("server").newGroup(3),
      _ -> RpcCall::sendEmptyReply,
      new Authentication(groups, _ -> true, acceptor, Map.of()),
      RpcLimits.DEFAULT);
}

long measureBurst(List<RpcClient> clients, int port, boolean usesToken)
    throws InterruptedException {
  var replies = new CountDownLatch(CONNECTION_COUNT);
  var handler =
      new ReplyHandler() {
        public void handleReply(ProtoReader reply) {
          replies.countDown();
        }

        public void handleError(RemoteError error) {
          handleConnectionFailure(new IOException(error));
        }

        public void handleConnectionFailure(IOException failure) {
          failure.printStackTrace();
          System.exit(1);
        }
      };
  var token =
      TokenProto.newBuilder().setIdentifier(SECRET).setPassword(SECRET).setKind("").setService("");
  var method = new RpcMethod(Protocols.CLIENT, "msync");
  var address = new InetSocketAddress("127.0.0.1", port);
  List<Runnable> starters = new ArrayList<>();
  List<Runnable> closers = new ArrayList<>();
  for (int index = 0; index < CONNECTION_COUNT; index++) {
    RpcClient client = clients.get(index % clients.size());
    ClientConnection connection = client.newConnection(address, Protocols.CLIENT, "alice");
    if (usesToken) {
      connection.setToken(token.build());
    }
    connection.setLocalAddress(new InetSocketAddress("127.0.200." + (1 + index % 250), 0));
    ClientId id = ClientId.createRandom();
    Runnable call =
        () -> {
          connection.beginCall(method, id, 0, 0);
          connection.sendCall(handler);
        };
    starters.add(() -> client.getEventLoop().execute(call));
    closers.add(() -> client.getEventLoop().execute(connection::disconnect));
  }
  long startNanos = System.nanoTime();
  starters.forEach(Runnable::run);
  replies.await();
  long millis = (System.nanoTime() - startNanos) / 1_000_000;
  closers.forEach(Runnable::run);
  return millis;
}
