package io.qjfs.simulation.namespace;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.simulation.invariant.ExactlyOnce;
import java.util.HexFormat;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.jspecify.annotations.Nullable;

/** The response message or the error of a call. */
record Reply(ByteString response, @Nullable RemoteError error) {
  boolean isRetriable() {
    return error != null
        && (error.hasType(ErrorType.STANDBY)
            || error.hasType(ErrorType.RETRY_ON_ACTIVE)
            || error.hasType(ErrorType.RETRIABLE));
  }

  boolean isOutcomeUnknown() {
    return error != null && error.getMessage().startsWith(ExactlyOnce.OUTCOME_UNKNOWN);
  }

  /** Returns whether the error is one that a correct cluster may return for a valid change. */
  boolean isPermittedFailure() {
    return isOutcomeUnknown()
        || (error != null
            && error
                .getMessage()
                .matches("(?s)(No storage node|Only \\d+ storage nodes) can take .*"));
  }

  <T> T parseResponse(Parser<T> parser) {
    if (error != null) {
      throw new AssertionError("Unexpected error: " + error.getMessage(), error);
    }
    try {
      return parser.parseFrom(response);
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("Malformed response", e);
    }
  }

  @Override
  public String toString() {
    return error != null ? error.getMessage() : HexFormat.of().formatHex(response.toByteArray());
  }
}
