package io.qjfs.blocks.config;

import io.qjfs.protocol.RpcConnection;
import java.util.Map;
import java.util.WeakHashMap;

/** The committed bandwidth for balancing, and the connections that have got it. Thread-safe. */
public final class BalancerBandwidth {
  /** Leaves each node's own setting in effect. */
  public static final long UNSET = 0;

  private record Update(long epoch, long bytesPerSecond) {}

  private final Map<RpcConnection, Update> sentUpdates = new WeakHashMap<>();
  private volatile long bytesPerSecond = UNSET;

  public void setBytesPerSecond(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /**
   * Returns the bandwidth, or {@link #UNSET} if this epoch has returned it for {@code connection}.
   * A node that restarts or loses a reply has a new connection.
   */
  public long takeUpdate(RpcConnection connection, long epoch) {
    var update = new Update(epoch, bytesPerSecond);
    if (update.bytesPerSecond() == UNSET) {
      return UNSET;
    }
    synchronized (sentUpdates) {
      return update.equals(sentUpdates.put(connection, update)) ? UNSET : update.bytesPerSecond();
    }
  }
}
