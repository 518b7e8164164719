package io.qjfs.simulation.cluster;

import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.ConnectionHandler;
import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.environment.SimulatedThread;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between a journal client and a journal server. Beyond what TCP does, it
 * can duplicate a message, or lose one and deliver later ones before the connection is reset.
 */
public final class JournalConnection implements Connection {
  private final NamespaceNode client;
  private final JournalNode server;
  private final boolean clientEnd;

  /** Null once the process has exited. Connections would otherwise keep every dead server alive. */
  private @Nullable ConnectionHandler handler;

  private final Executor incomingPipe;
  private final SimulatedThread thread;
  private @Nullable JournalConnection peer;
  private boolean closed;
  private int nextCopyCount = 1;

  private JournalConnection(
      NamespaceNode client,
      JournalNode server,
      boolean clientEnd,
      SimulatedThread thread,
      ConnectionHandler handler) {
    this.client = client;
    this.server = server;
    this.clientEnd = clientEnd;
    this.thread = thread;
    this.handler = handler;
    this.incomingPipe =
        client.cluster.getNetwork().createPipe(getReceiver().getId(), getSender().getId(), thread);
  }

  static Connection open(
      NamespaceNode client, SimulatedThread thread, ConnectionHandler handler, JournalNode server) {
    var clientEnd = new JournalConnection(client, server, true, thread, handler);
    JournalNode.Instance instance = server.getInstance();
    if (instance != null) {
      var serverEnd =
          new JournalConnection(client, server, false, instance.thread(), instance.server());
      clientEnd.attachPeer(serverEnd);
      serverEnd.attachPeer(clientEnd);
    } else if (client.cluster.getEnvironment().drawBoolean(0.8)) {
      // Refused or unresolved; otherwise the attempt gets no answer.
      clientEnd.receiveClose();
    }
    return clientEnd;
  }

  private void attachPeer(JournalConnection otherEnd) {
    peer = otherEnd;
    thread.getProcess().addResetHandler(this::resetConnection);
    thread
        .getProcess()
        .addExitHandler(
            closeSockets -> {
              handler = null;
              if (closeSockets) {
                close();
              }
            });
  }

  public Node getSender() {
    return clientEnd ? client : server;
  }

  public Node getReceiver() {
    return clientEnd ? server : client;
  }

  /** Makes the message that is being sent arrive {@code copyCount} times. */
  public void setNextCopyCount(int copyCount) {
    nextCopyCount = copyCount;
  }

  /** Resets the connection; each end notices on its own. */
  public void resetConnection() {
    receiveClose();
    if (peer != null) {
      peer.receiveClose();
    }
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    SimulatedCluster cluster = client.cluster;
    cluster.getEnvironment().trace(() -> getSender() + " > " + getReceiver() + " " + message);
    if (message instanceof Message.Synced) {
      server.handleSynced();
    }
    cluster.notifyObservers(observer -> observer.onMessage(this, message));
    JournalConnection target = peer;
    if (target == null || !target.thread.getProcess().isAlive()) {
      if (getReceiver().getProcess() != null) {
        // The restarted host does not know this connection.
        receiveClose();
      }
      return;
    }
    Message received = cluster.transcodeMessage(message);
    for (int copy = 0; copy < nextCopyCount; copy++) {
      target.incomingPipe.execute(() -> target.receiveMessage(received));
    }
    nextCopyCount = 1;
  }

  private void receiveMessage(Message message) {
    if (!closed && handler != null) {
      handler.handleMessage(this, message);
    }
  }

  @Override
  public void close() {
    if (!closed && peer != null) {
      peer.receiveClose();
    }
    closed = true;
  }

  private void receiveClose() {
    incomingPipe.execute(
        () -> {
          if (!closed && handler != null) {
            closed = true;
            handler.handleClose(this);
          }
        });
  }
}
