package io.qjfs.protocol;

import org.apache.hadoop.ipc.protobuf.RpcHeaderProtos.RpcResponseHeaderProto.RpcErrorCodeProto;

/** An error that is reported to the client and ends its connection. */
final class FatalRpcException extends Exception {
  private final RpcErrorCodeProto errorCode;
  private final RemoteError error;

  private FatalRpcException(RpcErrorCodeProto errorCode, RemoteError error) {
    super(error.getMessage(), null, false, false);
    this.errorCode = errorCode;
    this.error = error;
  }

  FatalRpcException(RpcErrorCodeProto errorCode, String message) {
    this(errorCode, new RemoteError("org.apache.hadoop.ipc.RpcServerException", message));
  }

  static FatalRpcException createProtocolError(String message) {
    return new FatalRpcException(RpcErrorCodeProto.FATAL_INVALID_RPC_HEADER, message);
  }

  static FatalRpcException createUnauthorized(String message) {
    return createUnauthorized(new RemoteError(ErrorType.ACCESS_CONTROL, message));
  }

  static FatalRpcException createUnauthorized(RemoteError error) {
    return new FatalRpcException(RpcErrorCodeProto.FATAL_UNAUTHORIZED, error);
  }

  RpcErrorCodeProto getErrorCode() {
    return errorCode;
  }

  RemoteError getError() {
    return error;
  }
}
