package io.qjfs.namespace.request;

import io.qjfs.protocol.wire.RemoteError;
import java.util.Arrays;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Describes, for the audit log, the failures that have no exception or no parsed change. */
public final class FailedChanges {
  /** For other methods, false means that the change is still in progress. */
  private static final Set<String> BOOLEAN_METHODS = Set.of("rename", "delete", "setReplication");

  private FailedChanges() {}

  /** Returns whether {@code result}, from {@link Change#plan}, reports a failure by false. */
  public static boolean isFalseResult(String method, byte @Nullable [] result) {
    return Arrays.equals(result, Outcomes.FALSE) && BOOLEAN_METHODS.contains(method);
  }

  /** Returns the paths of a request that its method has rejected. */
  public static ChangeDescription describeRequest(String method, byte[] request) {
    return new ChangeDescription(
        findPath(request, 1), method.startsWith("rename") ? findPath(request, 2) : null, null);
  }

  /** Returns an empty string for any other value, which may be a token. */
  private static String findPath(byte[] request, int field) {
    try {
      String value = new MessageFields(request, field).getString(field);
      return value.startsWith("/") ? value : "";
    } catch (RemoteError _) {
      return "";
    }
  }
}
