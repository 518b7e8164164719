package io.qjfs.journal.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.EventLoopGroup;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalMember;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.ConnectionHandler;
import io.qjfs.journal.io.DiskExecutors;
import io.qjfs.journal.log.LogEnvironment;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.MessageCodec;
import io.qjfs.journal.server.JournalServer;
import io.qjfs.journal.storage.PersistentState;
import io.qjfs.journal.storage.StateFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/**
 * A new journal with one server, no socket and no file. The server and its clients run on one event
 * loop, and end with it.
 */
public final class InProcessJournal {
  private static final String SERVER_ID = "in-process";

  private final EventLoopScheduler scheduler;
  private final JournalOptions options;
  private final JournalServer server;

  public InProcessJournal(
      String clusterId,
      EventLoopGroup eventLoop,
      JournalOptions options,
      Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.options = options;
    scheduler = new EventLoopScheduler(eventLoop, fatalErrorHandler);
    var disk = new MemoryDisk();
    StateFile.formatDisk(disk, clusterId, PersistentState.createEmpty(0, false));
    var executors = new DiskExecutors(scheduler, scheduler, scheduler);
    server =
        new JournalServer(
            new JournalMember(clusterId, SERVER_ID, List.of(SERVER_ID)),
            new LogEnvironment(scheduler, disk, executors, options, new JournalCounters(), _ -> {}),
            disk);
    scheduler.execute(server::start);
  }

  /** Closing the returned client shuts the event loop down. */
  public JournalClientRuntime connectClient(
      JournalBinding binding, String clientId, JournalListener listener) {
    return new JournalClientRuntime(
        binding,
        clientId,
        () -> List.of(SERVER_ID),
        scheduler,
        _ -> (_, handler) -> new Endpoint(handler, server),
        options,
        listener);
  }

  /** One end of a connection. Its peer receives a decoded copy of each message. */
  private final class Endpoint implements Connection {
    private final ConnectionHandler handler;
    private final Endpoint peer;
    private boolean isClosed;

    Endpoint(ConnectionHandler handler, ConnectionHandler peerHandler) {
      this.handler = handler;
      peer = new Endpoint(peerHandler, this);
    }

    private Endpoint(ConnectionHandler handler, Endpoint peer) {
      this.handler = handler;
      this.peer = peer;
    }

    @Override
    public void send(Message message) {
      ByteBuf encoding = ByteBufAllocator.DEFAULT.directBuffer();
      MessageCodec.encodeMessage(message, encoding);
      Message copy = MessageCodec.decodeMessage(encoding);
      encoding.release();
      peer.deliverEvent(() -> peer.handler.handleMessage(peer, copy));
    }

    @Override
    public void close() {
      isClosed = true;
      peer.deliverEvent(
          () -> {
            peer.isClosed = true;
            peer.handler.handleClose(peer);
          });
    }

    private void deliverEvent(Runnable event) {
      scheduler.execute(
          () -> {
            if (!isClosed) {
              event.run();
            }
          });
    }
  }
}
