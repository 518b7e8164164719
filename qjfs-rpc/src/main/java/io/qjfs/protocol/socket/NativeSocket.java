package io.qjfs.protocol.socket;

import io.netty.channel.ChannelException;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Netty's system call wrappers for one non-blocking TCP socket. */
final class NativeSocket extends Socket {
  private static final Logger LOG = LoggerFactory.getLogger(NativeSocket.class);

  NativeSocket(int descriptor) {
    super(descriptor);
  }

  /** Opens a socket of the family of {@code address}. A wildcard address accepts both families. */
  static NativeSocket openSocket(InetAddress address) throws IOException {
    boolean isIpv6 =
        address instanceof Inet6Address || (address.isAnyLocalAddress() && isIPv6Preferred());
    try {
      return new NativeSocket(newSocketStream0(isIpv6));
    } catch (ChannelException e) {
      throw new IOException("Cannot open a socket: " + e.getMessage(), e);
    }
  }

  /** Linux releases the descriptor even if close(2) reports an error. */
  @Override
  public void close() {
    try {
      super.close();
    } catch (IOException e) {
      LOG.debug("close(2) failed: descriptor={}", intValue(), e);
    }
  }
}
