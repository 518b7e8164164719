package io.qjfs.server.address;

import java.net.InetAddress;
import java.nio.ByteBuffer;

/** A TCP connection to a service address. Addresses are IPv4 addresses in host byte order. */
record TcpConnection(int serverAddress, int serverPort, int clientAddress, int clientPort) {
  static final int ENCODED_BYTES = 12;

  static int parseAddress(String literal) {
    return ByteBuffer.wrap(InetAddress.ofLiteral(literal).getAddress()).getInt();
  }

  static TcpConnection readFrom(ByteBuffer input) {
    return new TcpConnection(input.getInt(), input.getChar(), input.getInt(), input.getChar());
  }

  void writeTo(ByteBuffer output) {
    output.putInt(serverAddress).putChar((char) serverPort);
    output.putInt(clientAddress).putChar((char) clientPort);
  }
}
