package io.qjfs.server.address;

import java.nio.ByteBuffer;

/** The layouts of the ARP (RFC 826), IPv4 (RFC 791) and TCP (RFC 9293) packets of the agent. */
final class Packets {
  static final int ETHERTYPE_ARP = 0x0806;
  static final int PROTOCOL_TCP = 6;

  private static final int ETHERTYPE_IPV4 = 0x0800;
  private static final int HEADER_BYTES = 20;
  private static final int SOURCE_OFFSET = 12;
  private static final int DESTINATION_OFFSET = 16;
  private static final int TCP_CHECKSUM_OFFSET = HEADER_BYTES + 16;

  private Packets() {}

  /** Returns an ARP announcement: a request whose sender and target are both {@code address}. */
  static byte[] createAnnouncement(byte[] hardwareAddress, int address) {
    ByteBuffer packet = ByteBuffer.allocate(28);
    // Ethernet, IPv4, the lengths of their addresses, and the opcode of a request.
    packet.putChar((char) 1).putChar((char) ETHERTYPE_IPV4).putChar((char) 0x0604);
    packet.putChar((char) 1).put(hardwareAddress).putInt(address);
    return packet.put(new byte[6]).putInt(address).array();
  }

  /** Returns an acknowledgement outside the client's window. The kernel completes the IP header. */
  static byte[] createTickle(TcpConnection connection) {
    ByteBuffer packet = ByteBuffer.allocate(2 * HEADER_BYTES);
    // Version and lengths; no fragments; a time to live of 64.
    packet.putInt(0x4500_0000 | packet.capacity()).putInt(0).putInt(64 << 24 | PROTOCOL_TCP << 16);
    packet.putInt(connection.serverAddress()).putInt(connection.clientAddress());
    packet.putChar((char) connection.serverPort()).putChar((char) connection.clientPort());
    // Sequence numbers of 0; the header length, the flag ACK and a window of 1,024.
    packet.putLong(0).putInt(0x5010_0400);
    int sum = PROTOCOL_TCP + HEADER_BYTES;
    for (int offset = SOURCE_OFFSET; offset < packet.capacity(); offset += Character.BYTES) {
      sum += packet.getChar(offset);
      sum = (sum & 0xFFFF) + (sum >>> 16);
    }
    return packet.putChar(TCP_CHECKSUM_OFFSET, (char) ~sum).array();
  }

  /** Returns the connection of a segment from a client, which begins with its IP header. */
  static TcpConnection parseSegment(ByteBuffer packet) {
    int tcpOffset = 4 * (packet.get(0) & 0xF);
    return new TcpConnection(
        packet.getInt(DESTINATION_OFFSET),
        packet.getChar(tcpOffset + Character.BYTES),
        packet.getInt(SOURCE_OFFSET),
        packet.getChar(tcpOffset));
  }
}
