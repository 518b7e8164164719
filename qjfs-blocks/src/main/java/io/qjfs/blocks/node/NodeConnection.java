package io.qjfs.blocks.node;

import io.qjfs.protocol.RpcConnection;
import org.jspecify.annotations.Nullable;

/** The connection of a node's last heartbeat or registration. Thread-safe. */
public final class NodeConnection {
  private @Nullable RpcConnection connection;
  private boolean isChanged;
  private long claimEpoch = StorageNode.NO_EPOCH;
  private long claimIndex;

  public synchronized void recordRegistration(RpcConnection newConnection) {
    connection = newConnection;
    isChanged = true;
  }

  public synchronized void recordHeartbeat(RpcConnection newConnection) {
    isChanged |= !newConnection.equals(connection);
    connection = newConnection;
  }

  /**
   * Returns the number of the active's claim within {@code epoch}. It increases whenever the reply
   * may reach another service thread of the node, which needs a higher txid than the previous one.
   */
  public synchronized long advanceClaimIndex(long epoch) {
    if (epoch > claimEpoch) {
      claimEpoch = epoch;
      claimIndex = 0;
    } else if (isChanged) {
      claimIndex++;
    }
    isChanged = false;
    return claimIndex;
  }

  /** The buffers of a thread may keep a node reachable after its server has stopped. */
  public synchronized void releaseConnection() {
    connection = null;
  }

  synchronized boolean isClosed() {
    return connection != null && !connection.isOpen();
  }
}
