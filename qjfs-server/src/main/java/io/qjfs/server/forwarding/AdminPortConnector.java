package io.qjfs.server.forwarding;

import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.tls.MemberRole;
import io.qjfs.common.tls.TlsIdentity;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens channels to an {@link AdminPortAcceptor}, with two threads each.
 *
 * @param addressResolver returns the admin address of a server ID, and may block
 */
public record AdminPortConnector(
    TlsIdentity identity, Function<String, InetSocketAddress> addressResolver)
    implements ForwardingChannel.Connector {
  private static final Logger LOG = LoggerFactory.getLogger(AdminPortConnector.class);

  private interface StreamTask {
    void run() throws IOException, InterruptedException;
  }

  private record Endpoint(AdminClient client, InetSocketAddress address, long channelId) {
    InputStream sendRequest(String path, byte[] batch) throws IOException {
      byte[] body =
          ByteBuffer.allocate(Long.BYTES + batch.length).putLong(channelId).put(batch).array();
      return client.sendBytes(address, path, body, StreamChannel.TIMEOUT);
    }
  }

  @Override
  public ForwardingChannel openChannel(String serverId, ForwardingChannel.Listener listener) {
    var channel = new StreamChannel();
    startThread(
        "forwarding-reader", channel, listener, () -> readBatches(serverId, channel, listener));
    return channel;
  }

  private void readBatches(
      String serverId, StreamChannel channel, ForwardingChannel.Listener listener)
      throws IOException, InterruptedException {
    // A client of its own, because the JDK keeps only five idle connections for each.
    var endpoint =
        new Endpoint(
            new AdminClient(identity, MemberRole.NAMESPACE_SERVER),
            addressResolver.apply(serverId),
            new SecureRandom().nextLong());
    try (InputStream replies = endpoint.sendRequest(AdminPortAcceptor.OPEN_PATH, new byte[0])) {
      LOG.info("Forwarding the calls of clients that cannot use the active: activeId={}", serverId);
      startThread("forwarding-writer", channel, listener, () -> writeBatches(endpoint, channel));
      channel.deliverBatches(new DataInputStream(new BufferedInputStream(replies)), listener);
    }
  }

  private static void writeBatches(Endpoint endpoint, StreamChannel channel)
      throws IOException, InterruptedException {
    for (byte[] batch = channel.takeBatch(); channel.isOpen(); batch = channel.takeBatch()) {
      endpoint.sendRequest(AdminPortAcceptor.SEND_PATH, batch).close();
    }
  }

  private static void startThread(
      String name, StreamChannel channel, ForwardingChannel.Listener listener, StreamTask task) {
    Thread.ofPlatform().name(name).daemon().start(() -> runUntilClosed(channel, listener, task));
  }

  private static void runUntilClosed(
      StreamChannel channel, ForwardingChannel.Listener listener, StreamTask task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (channel.isOpen()) {
        LOG.warn("Cannot forward calls to the active: {}", Failures.describeFailure(e));
      }
    } finally {
      channel.close();
      listener.getExecutor().execute(listener::handleClose);
    }
  }
}
