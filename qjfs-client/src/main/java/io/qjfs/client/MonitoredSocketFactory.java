package io.qjfs.client;

import java.net.Socket;
import org.apache.hadoop.net.StandardSocketFactory;

/**
 * Creates the provider's sockets. Hadoop keeps one RPC client, and so one client ID, per distinct
 * factory. All instances are equal, so a call has the same client ID on every server.
 */
final class MonitoredSocketFactory extends StandardSocketFactory {
  @Override
  public Socket createSocket() {
    return new MonitoredSocket();
  }
}
