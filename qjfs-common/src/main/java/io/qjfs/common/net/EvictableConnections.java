package io.qjfs.common.net;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The connections that a full port may close for a new one. The next is the oldest of the owner,
 * such as a source address, that has the most. Not thread-safe.
 */
public final class EvictableConnections<T> {
  private final Map<T, Object> owners = new HashMap<>();
  private final Map<Object, SequencedSet<T>> connectionsByOwner = new HashMap<>();

  public int getSize() {
    return owners.size();
  }

  public void addConnection(T connection, Object owner) {
    owners.put(connection, owner);
    connectionsByOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(connection);
  }

  /** Ignores an absent connection. */
  public void removeConnection(T connection) {
    Object owner = owners.remove(connection);
    if (owner != null) {
      SequencedSet<T> connections = requireNonNull(connectionsByOwner.get(owner));
      connections.remove(connection);
      if (connections.isEmpty()) {
        connectionsByOwner.remove(owner);
      }
    }
  }

  /** Requires at least one connection. */
  public T removeNext() {
    T connection =
        Collections.max(connectionsByOwner.values(), Comparator.comparingInt(SequencedSet::size))
            .getFirst();
    removeConnection(connection);
    return connection;
  }
}
