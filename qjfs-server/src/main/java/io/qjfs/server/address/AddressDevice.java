package io.qjfs.server.address;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The network device that holds this machine's service addresses. */
interface AddressDevice {
  /** Adds or renews {@code address}. The kernel removes it after {@code lifetime}. */
  void addTemporaryAddress(String address, Duration lifetime) throws IOException;

  void removeAddress(String address) throws IOException;

  /** Directs the subnet's packets for {@code address} to this machine. */
  void announceAddress(String address) throws IOException;

  /** Makes the client send a segment, which a machine without the connection answers by a reset. */
  void tickleConnection(TcpConnection connection);

  /** Returns this machine's client connections to any service address. */
  List<TcpConnection> listConnections() throws IOException;
}
