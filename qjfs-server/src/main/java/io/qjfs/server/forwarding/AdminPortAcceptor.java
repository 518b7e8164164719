package io.qjfs.server.forwarding;

import io.qjfs.common.admin.AdminException;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.tls.MemberRole;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Accepts forwarding channels on the admin port. The reply to {@link #OPEN_PATH} is an endless
 * stream of the active's batches, and each request to {@link #SEND_PATH} carries one batch of the
 * standby. Both requests start with a channel ID that the standby chooses.
 */
public final class AdminPortAcceptor {
  static final String OPEN_PATH = "/forwarding/1/open";
  static final String SEND_PATH = "/forwarding/1/send";

  /** Each channel occupies up to two of the admin server's 384 connections. */
  private static final int MAX_CHANNEL_COUNT = 96;

  /** Finds the service of the loaded namespace. */
  @FunctionalInterface
  public interface ServiceSource {
    ForwardingService getService() throws AdminException;
  }

  private final ServiceSource source;
  private final Map<Long, ForwardingChannel.Listener> listeners = new ConcurrentHashMap<>();

  private AdminPortAcceptor(ServiceSource source) {
    this.source = source;
  }

  /** A channel can name any user, so only namespace servers may open one. */
  public static void addHandlers(AdminServer server, ServiceSource source) {
    var acceptor = new AdminPortAcceptor(source);
    server.addBinaryHandler(OPEN_PATH, MemberRole.NAMESPACE_SERVER, acceptor::serveChannel);
    server.addBinaryHandler(SEND_PATH, MemberRole.NAMESPACE_SERVER, acceptor::receiveBatch);
  }

  private void serveChannel(InputStream body, AdminServer.Reply reply)
      throws IOException, InterruptedException {
    long channelId = new DataInputStream(body).readLong();

    if (listeners.size() >= MAX_CHANNEL_COUNT) {
      throw new AdminException(
          AdminException.UNAVAILABLE, "Too many forwarding channels: limit=" + MAX_CHANNEL_COUNT);
    }
    var channel = new StreamChannel();
    ForwardingChannel.Listener listener = source.getService().acceptChannel(channel);
    listeners.put(channelId, listener);
    try {
      OutputStream output = reply.openBody(AdminServer.UNKNOWN_LENGTH);
      while (channel.isOpen()) {
        output.write(channel.takeBatch());
        output.flush();
      }
    } finally {
      listeners.remove(channelId);
      channel.close();
      listener.getExecutor().execute(listener::handleClose);
    }
  }

  private void receiveBatch(InputStream body, AdminServer.Reply reply)
      throws IOException, InterruptedException {
    var input = new DataInputStream(new BufferedInputStream(body));
    long channelId = input.readLong();
    ForwardingChannel.Listener listener = listeners.get(channelId);
    if (listener == null) {
      throw new AdminException(AdminException.CONFLICT, "Unknown channelId=" + channelId);
    }
    StreamChannel.deliverBatch(input, listener);
    reply.openBody(0);
  }
}
