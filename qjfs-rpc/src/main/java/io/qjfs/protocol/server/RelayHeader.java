package io.qjfs.protocol.server;

import io.qjfs.protocol.RpcCall;
import java.net.InetAddress;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The fields that Apache's Router puts at the start of a caller context. The client's own context
 * follows them, so a field at any other position proves nothing.
 *
 * <p>The IDs count for every caller: it chooses those of the frame just as freely, and they select
 * only outcomes of its own user. The address counts only for a proxy user.
 *
 * @param identity null if the Router's release passes only the address
 */
record RelayHeader(InetAddress clientAddress, @Nullable CallIdentity identity) {
  /** The Router's separator is configurable. */
  private static final Pattern FIELDS =
      Pattern.compile(
          "clientIp:(?<address>[0-9a-f.:]{2,45})(?:%[\\w.-]+)?(?<separator>\\W+)clientPort:\\d+"
              + "(?:\\k<separator>clientId:(?<clientId>[0-9a-f]{32})"
              + "\\k<separator>clientCallId:(?<callId>\\d+))?");

  /** Returns null unless {@code context} starts with valid fields. */
  static @Nullable RelayHeader parseContext(String context) {
    Matcher fields = FIELDS.matcher(context);
    if (!fields.lookingAt()) {
      return null;
    }
    String clientId = fields.group("clientId");
    try {
      return new RelayHeader(
          InetAddress.ofLiteral(fields.group("address")),
          clientId == null
              ? null
              : new CallIdentity(
                  HexFormat.fromHexDigitsToLong(clientId, 0, 16),
                  HexFormat.fromHexDigitsToLong(clientId, 16, 32),
                  Integer.parseInt(fields.group("callId")),
                  RpcCall.RELAYED_RETRY_COUNT));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
