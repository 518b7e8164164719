package io.qjfs.server.address;

import static io.qjfs.server.watchdog.CFunctions.callFunction;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** An Ethernet device, controlled with iproute2 and raw sockets; see packet(7) and raw(7). */
final class LinuxAddressDevice implements AddressDevice {
  private static final short AF_INET = 2;
  private static final short AF_PACKET = 17;
  private static final int SOCK_DGRAM = 2;
  private static final int SOCK_RAW = 3;
  private static final int SOCK_CLOEXEC = 0x80000;
  private static final int IPPROTO_RAW = 255;
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final int SO_SNDBUFFORCE = 32;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int HARDWARE_ADDRESS_BYTES = 6;
  private static final int CAPTURED_BYTES = 64;

  /** Holds the tickles of all connections while their clients' hardware addresses are resolved. */
  private static final int SEND_BUFFER_BYTES = 128 << 20;

  /** The two ends in a line of ss, as IPv4 addresses or as their IPv6 mappings. */
  private static final Pattern CONNECTION =
      Pattern.compile("(\\d+(?:\\.\\d+){3})]?:(\\d+) +\\S*?(\\d+(?:\\.\\d+){3})]?:(\\d+)");

  private final NetworkInterface device;
  private final byte[] hardwareAddress;
  private final int clientPort;
  private final Set<Integer> serviceAddresses;
  private final int arpSocket = openSocket(AF_PACKET, SOCK_DGRAM, 0);
  private final int tickleSocket = openSocket(AF_INET, SOCK_RAW, IPPROTO_RAW);
  private final int captureSocket = openSocket(AF_INET, SOCK_RAW, Packets.PROTOCOL_TCP);

  LinuxAddressDevice(NetworkInterface device, int clientPort, Set<Integer> serviceAddresses)
      throws IOException {
    this.device = device;
    this.clientPort = clientPort;
    this.serviceAddresses = serviceAddresses;
    hardwareAddress = device.getHardwareAddress();
    if (hardwareAddress == null || hardwareAddress.length != HARDWARE_ADDRESS_BYTES) {
      throw new IOException("A service address needs an Ethernet device: " + device.getName());
    }
    try (Arena arena = Arena.ofConfined()) {
      setOption(captureSocket, SO_ATTACH_FILTER, createSynFilter(arena));
      setOption(tickleSocket, SO_SNDBUFFORCE, arena.allocateFrom(JAVA_LONG, SEND_BUFFER_BYTES));
    }
  }

  private static int openSocket(int family, int type, int protocol) throws IOException {
    int socket = callFunction("socket", family, type | SOCK_CLOEXEC, protocol);
    if (socket < 0) {
      throw new IOException(
          "Cannot open a raw socket. A service address needs CAP_NET_RAW and CAP_NET_ADMIN.");
    }
    return socket;
  }

  /** Ignores a refusal, after which the socket is only slower or loses tickles. */
  private static void setOption(int socket, int option, MemorySegment value) {
    callFunction("setsockopt", socket, SOL_SOCKET, option, value.address(), value.byteSize());
  }

  /** Returns a struct sock_fprog that accepts the SYN segments for the client port. */
  private MemorySegment createSynFilter(Arena arena) {
    // Opcode, jump if true, jump if false, operand.
    int[][] instructions = {
      {0xb1, 0, 0, 0}, // X = length of the IP header
      {0x48, 0, 0, 2}, // A = destination port
      {0x15, 0, 3, clientPort},
      {0x50, 0, 0, 13}, // A = flags
      {0x45, 0, 1, 0x02},
      {0x06, 0, 0, CAPTURED_BYTES},
      {0x06, 0, 0, 0},
    };
    MemorySegment program = arena.allocate(JAVA_LONG, instructions.length);
    ByteBuffer output = program.asByteBuffer().order(ByteOrder.nativeOrder());
    for (int[] fields : instructions) {
      output.putShort((short) fields[0]).put((byte) fields[1]).put((byte) fields[2]);
      output.putInt(fields[3]);
    }
    return arena.allocateFrom(JAVA_LONG, instructions.length, program.address());
  }

  /** Waits for the next connection attempt to a service address. */
  TcpConnection captureConnection() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment packet = arena.allocate(CAPTURED_BYTES);
      while (true) {
        if (callFunction("recv", captureSocket, packet.address(), CAPTURED_BYTES) > 0) {
          TcpConnection connection = Packets.parseSegment(packet.asByteBuffer());
          if (isServiceConnection(connection)) {
            return connection;
          }
        }
      }
    }
  }

  private boolean isServiceConnection(TcpConnection connection) {
    return connection.serverPort() == clientPort
        && serviceAddresses.contains(connection.serverAddress());
  }

  void addPermanentAddress(String address) throws IOException {
    runCommand("ip address replace %s/32 dev %s".formatted(address, device.getName()));
  }

  @Override
  public void addTemporaryAddress(String address, Duration lifetime) throws IOException {
    runCommand(
        "ip address replace %s/32 dev %s valid_lft %d preferred_lft 0"
            .formatted(address, device.getName(), lifetime.toSeconds()));
  }

  @Override
  public void removeAddress(String address) throws IOException {
    runCommand("ip address delete %s/32 dev %s".formatted(address, device.getName()));
  }

  @Override
  public void announceAddress(String address) throws IOException {
    // A struct sockaddr_ll with the broadcast address.
    ByteBuffer target = createSocketAddress(AF_PACKET).putChar((char) Packets.ETHERTYPE_ARP);
    target.order(ByteOrder.nativeOrder()).putInt(device.getIndex()).put(new byte[3]);
    target.put((byte) HARDWARE_ADDRESS_BYTES).putLong(-1);
    byte[] packet =
        Packets.createAnnouncement(hardwareAddress, TcpConnection.parseAddress(address));
    if (!sendPacket(arpSocket, packet, target)) {
      throw new IOException("Cannot announce %s on %s".formatted(address, device.getName()));
    }
  }

  /** A client without a route is skipped. */
  @Override
  public void tickleConnection(TcpConnection connection) {
    ByteBuffer target =
        createSocketAddress(AF_INET).putChar('\0').putInt(connection.clientAddress());
    sendPacket(tickleSocket, Packets.createTickle(connection), target);
  }

  private static ByteBuffer createSocketAddress(short family) {
    ByteBuffer address = ByteBuffer.allocate(20).order(ByteOrder.nativeOrder());
    return address.putShort(family).order(ByteOrder.BIG_ENDIAN);
  }

  private static boolean sendPacket(int socket, byte[] packet, ByteBuffer target) {
    try (Arena arena = Arena.ofConfined()) {
      long packetAddress = arena.allocateFrom(JAVA_BYTE, packet).address();
      long targetAddress =
          arena
              .allocate(target.capacity())
              .copyFrom(MemorySegment.ofBuffer(target.clear()))
              .address();
      return callFunction(
              "sendto",
              socket,
              packetAddress,
              packet.length,
              MSG_DONTWAIT,
              targetAddress,
              target.capacity())
          >= 0;
    }
  }

  @Override
  public List<TcpConnection> listConnections() throws IOException {
    return parseConnections(runCommand("ss -Htn state established sport = :" + clientPort)).stream()
        .filter(this::isServiceConnection)
        .toList();
  }

  static List<TcpConnection> parseConnections(String socketList) {
    return CONNECTION
        .matcher(socketList)
        .results()
        .map(
            match ->
                new TcpConnection(
                    TcpConnection.parseAddress(match.group(1)),
                    Integer.parseInt(match.group(2)),
                    TcpConnection.parseAddress(match.group(3)),
                    Integer.parseInt(match.group(4))))
        .toList();
  }

  private static String runCommand(String command) throws IOException {
    Process process = new ProcessBuilder(command.split(" ")).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("'%s' failed: %s".formatted(command, output.strip()));
    }
    return output;
  }
}
