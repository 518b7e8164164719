package io.qjfs.server.address;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the service address of one peer while that peer is silent and this machine runs the active.
 * It reads no clock. One thread calls {@link #update}, and another {@link #recordContact}.
 */
final class AddressPolicy {
  /** Below the journal's machine timeout, so that only the takeover is waited for. */
  static final Duration SILENCE_TIMEOUT = Duration.ofMillis(120);

  /** The address of an agent that dies disappears after this time. */
  static final Duration ADDRESS_LIFETIME = Duration.ofSeconds(5);

  /** A connection is forgotten one to two of these periods after the peer has last listed it. */
  static final Duration RETENTION_PERIOD = Duration.ofSeconds(5);

  static final int MAX_CONNECTION_COUNT = 200_000;

  private static final Logger LOG = LoggerFactory.getLogger(AddressPolicy.class);
  private static final Duration RENEWAL_PERIOD = Duration.ofSeconds(1);

  /** A client answers at most one tickle in 500 ms (net.ipv4.tcp_invalid_ratelimit). */
  private static final Duration REPETITION_PERIOD = Duration.ofMillis(550);

  private static final int REPETITION_COUNT = 3;

  private final String ownAddress;
  private final String peerAddress;
  private final AddressDevice device;
  private final BooleanSupplier isActive;

  private volatile long contactNanos;
  private long rotationNanos;
  private Set<TcpConnection> connections = new HashSet<>();
  private Set<TcpConnection> previousConnections = new HashSet<>();

  private boolean wasSilent = true;
  private boolean isHeld;
  private long renewalNanos;
  private List<TcpConnection> tickledConnections = List.of();
  private int remainingRepetitionCount = REPETITION_COUNT;
  private long repetitionNanos;

  AddressPolicy(
      String ownAddress,
      String peerAddress,
      AddressDevice device,
      BooleanSupplier isActive,
      long nowNanos) {
    this.ownAddress = ownAddress;
    this.peerAddress = peerAddress;
    this.device = device;
    this.isActive = isActive;
    contactNanos = nowNanos;
    rotationNanos = nowNanos;
    repetitionNanos = nowNanos;
  }

  /** Records a datagram of the peer's agent, which lists some of its connections or none. */
  synchronized void recordContact(Collection<TcpConnection> listed, long nowNanos) {
    contactNanos = nowNanos;
    if (nowNanos - rotationNanos >= RETENTION_PERIOD.toNanos()) {
      rotationNanos = nowNanos;
      previousConnections = connections;
      connections = new HashSet<>();
    }
    if (connections.size() < MAX_CONNECTION_COUNT) {
      connections.addAll(listed);
    }
  }

  private synchronized List<TcpConnection> copyConnections() {
    Set<TcpConnection> all = new HashSet<>(previousConnections);
    all.addAll(connections);
    return new ArrayList<>(all);
  }

  void update(long nowNanos) throws IOException {
    boolean isSilent = nowNanos - contactNanos >= SILENCE_TIMEOUT.toNanos();
    if (wasSilent && !isSilent) {
      // The peer may have held this machine's address.
      startRepetitions(List.of(), nowNanos);
    }
    wasSilent = isSilent;
    if (!isHeld || !isSilent || nowNanos - renewalNanos >= RENEWAL_PERIOD.toNanos()) {
      if (isSilent && isActive.getAsBoolean()) {
        holdAddress(nowNanos);
      } else if (isHeld) {
        releaseAddress(nowNanos);
      }
    }
    if (remainingRepetitionCount > 0 && nowNanos - repetitionNanos >= 0) {
      remainingRepetitionCount--;
      repetitionNanos = nowNanos + REPETITION_PERIOD.toNanos();
      device.announceAddress(isHeld ? peerAddress : ownAddress);
      tickledConnections.forEach(device::tickleConnection);
    }
  }

  private void holdAddress(long nowNanos) throws IOException {
    device.addTemporaryAddress(peerAddress, ADDRESS_LIFETIME);
    renewalNanos = nowNanos;
    if (!isHeld) {
      isHeld = true;
      startRepetitions(copyConnections(), nowNanos);
      LOG.warn(
          "Took over the service address of a silent machine: address={}, connectionCount={}",
          peerAddress,
          tickledConnections.size());
    }
  }

  /** The clients that have connected here meanwhile would otherwise wait for this machine. */
  private void releaseAddress(long nowNanos) throws IOException {
    isHeld = false;
    int address = TcpConnection.parseAddress(peerAddress);
    startRepetitions(
        device.listConnections().stream()
            .filter(connection -> connection.serverAddress() == address)
            .toList(),
        nowNanos);
    device.removeAddress(peerAddress);
    LOG.info("Released the service address {}", peerAddress);
  }

  private void startRepetitions(List<TcpConnection> tickled, long nowNanos) {
    tickledConnections = tickled;
    remainingRepetitionCount = REPETITION_COUNT;
    repetitionNanos = nowNanos;
  }
}
