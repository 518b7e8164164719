package io.qjfs.faulttests.workload;

import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolPB;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolTranslatorPB;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.thirdparty.protobuf.Internal;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.MessageLite;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;

/**
 * Hadoop's ClientProtocol translator over a pipelined connection to one server, without retries.
 */
public record ServerChannel(ClientConnection connection) {
  private record Signature(RpcMethod method, Parser<?> responseParser) {}

  private static final Map<Method, Signature> SIGNATURES = new ConcurrentHashMap<>();

  /** Returns a blocking proxy that sends each call once, with the given identity. */
  public ClientProtocol createProxy(ClientId clientId, int callId, int retryCount) {
    Object stub =
        Proxy.newProxyInstance(
            ClientNamenodeProtocolPB.class.getClassLoader(),
            new Class<?>[] {ClientNamenodeProtocolPB.class},
            (_, method, arguments) ->
                sendCall(method, (MessageLite) arguments[1], clientId, callId, retryCount));
    return new ClientNamenodeProtocolTranslatorPB((ClientNamenodeProtocolPB) stub);
  }

  private Object sendCall(
      Method method, MessageLite request, ClientId clientId, int callId, int retryCount)
      throws ServiceException, InterruptedException, InvalidProtocolBufferException {
    Signature signature = SIGNATURES.computeIfAbsent(method, ServerChannel::createSignature);
    try {
      byte[] response =
          connection
              .submitCall(signature.method(), clientId, callId, retryCount, request.toByteArray())
              .get();
      return signature.responseParser().parseFrom(response);
    } catch (ExecutionException e) {
      throw new ServiceException(
          e.getCause() instanceof RemoteError error
              ? new RemoteException(error.getClassName(), error.getMessage())
              : e.getCause());
    }
  }

  private static Signature createSignature(Method method) {
    MessageLite response =
        Internal.getDefaultInstance(method.getReturnType().asSubclass(MessageLite.class));
    return new Signature(
        new RpcMethod(Protocols.CLIENT, method.getName()), response.getParserForType());
  }
}
