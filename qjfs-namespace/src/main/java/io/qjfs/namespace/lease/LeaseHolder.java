package io.qjfs.namespace.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.namespace.request.Limits;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.hadoop.thirdparty.protobuf.ByteString;

/**
 * The client that has a file open.
 *
 * @param name the client's {@code clientName}
 * @param host {@code USER@ADDRESS}, which binds the lease to a user. Leases of releases up to 0.2.0
 *     have only the address.
 */
public record LeaseHolder(byte[] name, byte[] host) {
  /** Holds the files that the server recovers. */
  static final LeaseHolder SERVER =
      new LeaseHolder("qjfs-lease-recovery".getBytes(UTF_8), new byte[0]);

  private static final char USER_SEPARATOR = '@';

  public static LeaseHolder fromRequest(Caller caller, byte[] clientName) throws RemoteError {
    Limits.checkIdentifier("clientName", clientName.length);
    String host = caller.user() + USER_SEPARATOR + caller.clientAddress().getHostAddress();
    return new LeaseHolder(clientName, host.getBytes(UTF_8));
  }

  static LeaseHolder fromFile(Inode file) {
    return new LeaseHolder(file.getHolder(), file.getClientMachine());
  }

  /** Returns whether this is Hadoop's Java client, whose every append requests a new stamp. */
  public boolean requestsNewStamps() {
    return new String(name, UTF_8).startsWith("DFSClient_");
  }

  /** Returns the user and the name, without the address, which a client may change. */
  ByteString getTimerKey() {
    int userLength = host.length - 1;
    while (userLength > 0 && host[userLength] != USER_SEPARATOR) {
      userLength--;
    }
    userLength = Math.max(userLength, 0);
    return ByteString.copyFrom(
        ByteBuffer.allocate(Integer.BYTES + userLength + name.length)
            .putInt(userLength)
            .put(host, 0, userLength)
            .put(name)
            .flip());
  }

  /** Returns whether {@code caller} holds the lease of {@code file} as {@code clientName}. */
  public static boolean holdsLease(Inode file, Caller caller, byte[] clientName) {
    String host = new String(file.getClientMachine(), UTF_8);
    int userLength = host.lastIndexOf(USER_SEPARATOR);
    return Arrays.equals(file.getHolder(), clientName)
        && (userLength < 0
            || (userLength == caller.user().length() && host.startsWith(caller.user())));
  }
}
