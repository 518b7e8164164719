package io.qjfs.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.protocol.Caller;
import io.qjfs.protocol.RemoteError;

/**
 * The client that has a file open.
 *
 * @param name the client's {@code clientName}
 * @param host the client's IP address as text, for error messages
 */
record LeaseHolder(byte[] name, byte[] host) {
  /** Holds the files that the server recovers. */
  static final LeaseHolder SERVER =
      new LeaseHolder("qjfs-lease-recovery".getBytes(UTF_8), new byte[0]);

  static LeaseHolder fromRequest(Caller caller, byte[] clientName) throws RemoteError {
    Limits.checkIdentifier("clientName", clientName.length);
    return new LeaseHolder(clientName, caller.remoteAddress().getHostAddress().getBytes(UTF_8));
  }
}
