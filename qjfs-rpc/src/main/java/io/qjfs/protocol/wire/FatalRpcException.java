package io.qjfs.protocol.wire;

import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;

/** An error that is reported to the client and ends its connection. */
public final class FatalRpcException extends Exception {
  private final RpcErrorCodeProto errorCode;
  private final RemoteError error;

  private FatalRpcException(RpcErrorCodeProto errorCode, RemoteError error) {
    super(error.getMessage(), null, false, false);
    this.errorCode = errorCode;
    this.error = error;
  }

  public FatalRpcException(RpcErrorCodeProto errorCode, String message) {
    this(errorCode, new RemoteError("org.apache.hadoop.ipc.RpcServerException", message));
  }

  public static FatalRpcException createProtocolError(String message) {
    return new FatalRpcException(RpcErrorCodeProto.FATAL_INVALID_RPC_HEADER, message);
  }

  public static FatalRpcException createUnauthorized(String message) {
    return createUnauthorized(new RemoteError(ErrorType.ACCESS_CONTROL, message));
  }

  public static FatalRpcException createUnauthorized(RemoteError error) {
    return new FatalRpcException(RpcErrorCodeProto.FATAL_UNAUTHORIZED, error);
  }

  public RpcErrorCodeProto getErrorCode() {
    return errorCode;
  }

  public RemoteError getError() {
    return error;
  }
}
