package io.qjfs.bench.scenario;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.bench.driver.ClientIdentity;
import io.qjfs.bench.driver.Operation;
import io.qjfs.protocol.wire.ProtoReader;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.ClientNamenodeProtocol;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.HAServiceStateRequestProto;
import org.apache.hadoop.hdfs.protocolPB.ClientNamenodeProtocolPB;
import org.apache.hadoop.ipc.ProtobufRpcEngine2;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.apache.hadoop.thirdparty.protobuf.ServiceException;

/** Times calls of any method through Hadoop's own RPC client, on the calling thread. */
final class StockRpcClient implements AutoCloseable {
  private final ClientIdentity identity =
      ClientIdentity.createUnique(System.getProperty("user.name"));
  private final ClientNamenodeProtocolPB proxy;

  private StockRpcClient(ClientNamenodeProtocolPB proxy) {
    this.proxy = proxy;
  }

  static StockRpcClient connectToActive(Configuration configuration) throws IOException {
    RPC.setProtocolEngine(configuration, ClientNamenodeProtocolPB.class, ProtobufRpcEngine2.class);
    String nameservice = FileSystem.getDefaultUri(configuration).getHost();
    var failure = new IOException("No server is active: nameservice=" + nameservice);
    for (InetSocketAddress address :
        DFSUtilClient.getHaNnRpcAddresses(configuration)
            .getOrDefault(nameservice, Map.of())
            .values()) {
      var proxy =
          RPC.getProxy(
              ClientNamenodeProtocolPB.class,
              RPC.getProtocolVersion(ClientNamenodeProtocolPB.class),
              address,
              configuration);
      try {
        if (proxy
                .getHAServiceState(null, HAServiceStateRequestProto.getDefaultInstance())
                .getState()
            == HAServiceStateProto.ACTIVE) {
          return new StockRpcClient(proxy);
        }
      } catch (ServiceException e) {
        failure.addSuppressed(e);
      }
      RPC.stopProxy(proxy);
    }
    throw failure;
  }

  /**
   * Sends the only call of {@code operation}, checks the reply and returns the latency in
   * nanoseconds.
   */
  long timeCall(Operation operation) throws IOException {
    String name = operation.getMethod().getName();
    Method method =
        Stream.of(ClientNamenodeProtocol.BlockingInterface.class.getMethods())
            .filter(candidate -> candidate.getName().equals(name))
            .findAny()
            .orElseThrow();
    ByteBuf bytes = Unpooled.buffer();
    operation.writeRequest(bytes, identity);
    try {
      Object request =
          method
              .getParameterTypes()[1]
              .getMethod("parseFrom", ByteBuffer.class)
              .invoke(null, bytes.nioBuffer());
      long startNanos = System.nanoTime();
      var reply = (Message) method.invoke(proxy, null, request);
      long elapsedNanos = System.nanoTime() - startNanos;
      operation.processReply(new ProtoReader(reply.toByteArray()));
      return elapsedNanos;
    } catch (InvocationTargetException e) {
      throw new IOException("Call failed: method=%s, error=%s".formatted(name, e.getCause()), e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot invoke method=" + name, e);
    }
  }

  @Override
  public void close() {
    RPC.stopProxy(proxy);
  }
}
