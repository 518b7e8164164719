package io.qjfs.bench.driver;

import static io.qjfs.protocol.wire.ProtoWriter.writeBooleanField;
import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.protocol.wire.ProtoReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.crypto.CryptoProtocolVersion;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AbandonBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DeleteRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetContentSummaryRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenameRequestProto;
import org.apache.hadoop.hdfs.protocolPB.PBHelperClient;
import org.apache.hadoop.io.IOUtils;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.jspecify.annotations.Nullable;

/**
 * One thread with an unmodified Hadoop client. Calls pass through the client's retry proxy,
 * failover provider and RPC stack. Its results are encoded again, so that one set of checks serves
 * all sessions.
 */
final class StockSession implements Session {
  private final EventLoop eventLoop;
  private final ClientIdentity identity;
  private final DistributedFileSystem fileSystem;
  private final ClientProtocol proxy;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(ThreadScheduling.newAuxiliaryFactory("stock-client"));

  StockSession(
      EventLoop eventLoop,
      Configuration configuration,
      ClientCredentials credentials,
      String user) {
    this.eventLoop = eventLoop;
    identity = ClientIdentity.createUnique(user);
    try {
      fileSystem = credentials.openFileSystem(configuration, user);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    proxy = fileSystem.getClient().getNamenode();
  }

  @Override
  public void sendCall(Operation operation, Listener listener) {
    if (thread.isShutdown()) {
      listener.handleFailure("The client is closed");
      return;
    }
    ByteBuf request = Unpooled.buffer();
    operation.writeRequest(request, identity);
    CallType type = operation.getCallType();
    thread.execute(
        () -> {
          try {
            byte[] requestBytes = ByteBufUtil.getBytes(request);
            byte[] reply =
                type.isChange() ? invokeChange(type, requestBytes) : invokeRead(type, requestBytes);
            long endNanos = System.nanoTime();
            eventLoop.execute(
                () -> listener.handleReply(new ProtoReader(reply), endNanos, () -> null));
          } catch (IOException | RuntimeException e) {
            eventLoop.execute(() -> listener.handleFailure(e.toString()));
          }
        });
  }

  @Override
  public void closeWhenIdle() {
    thread.execute(() -> IOUtils.closeStream(fileSystem));
    thread.shutdown();
  }

  private byte[] invokeRead(CallType type, byte[] bytes) throws IOException {
    return encodeReply(
        switch (type) {
          case GET_BLOCK_LOCATIONS -> {
            var request = GetBlockLocationsRequestProto.parseFrom(bytes);
            yield PBHelperClient.convert(
                proxy.getBlockLocations(
                    request.getSrc(), request.getOffset(), request.getLength()));
          }
          case GET_FILE_INFO ->
              PBHelperClient.convert(
                  proxy.getFileInfo(GetFileInfoRequestProto.parseFrom(bytes).getSrc()));
          case GET_LISTING -> {
            var request = GetListingRequestProto.parseFrom(bytes);
            yield PBHelperClient.convert(
                proxy.getListing(
                    request.getSrc(),
                    request.getStartAfter().toByteArray(),
                    request.getNeedLocation()));
          }
          case GET_CONTENT_SUMMARY ->
              PBHelperClient.convert(
                  proxy.getContentSummary(
                      GetContentSummaryRequestProto.parseFrom(bytes).getPath()));
          default -> throw new IllegalArgumentException("Not a read of the site workload: " + type);
        });
  }

  private byte[] invokeChange(CallType type, byte[] bytes) throws IOException {
    return switch (type) {
      case CREATE -> {
        var request = CreateRequestProto.parseFrom(bytes);
        yield encodeReply(
            PBHelperClient.convert(
                proxy.create(
                    request.getSrc(),
                    PBHelperClient.convert(request.getMasked()),
                    request.getClientName(),
                    PBHelperClient.convertCreateFlag(request.getCreateFlag()),
                    request.getCreateParent(),
                    (short) request.getReplication(),
                    request.getBlockSize(),
                    CryptoProtocolVersion.supported(),
                    null,
                    null)));
      }
      case ADD_BLOCK -> {
        var request = AddBlockRequestProto.parseFrom(bytes);
        yield encodeReply(
            PBHelperClient.convertLocatedBlock(
                proxy.addBlock(
                    request.getSrc(),
                    request.getClientName(),
                    request.hasPrevious() ? PBHelperClient.convert(request.getPrevious()) : null,
                    request.getExcludeNodesList().stream()
                        .map(PBHelperClient::convert)
                        .toArray(DatanodeInfo[]::new),
                    request.getFileId(),
                    null,
                    null)));
      }
      case ABANDON_BLOCK -> {
        var request = AbandonBlockRequestProto.parseFrom(bytes);
        proxy.abandonBlock(
            PBHelperClient.convert(request.getB()),
            request.getFileId(),
            request.getSrc(),
            request.getHolder());
        yield new byte[0];
      }
      case COMPLETE -> {
        var request = CompleteRequestProto.parseFrom(bytes);
        yield encodeReply(
            proxy.complete(
                request.getSrc(),
                request.getClientName(),
                request.hasLast() ? PBHelperClient.convert(request.getLast()) : null,
                request.getFileId()));
      }
      case RENAME -> {
        var request = RenameRequestProto.parseFrom(bytes);
        yield encodeReply(proxy.rename(request.getSrc(), request.getDst()));
      }
      case DELETE -> {
        var request = DeleteRequestProto.parseFrom(bytes);
        yield encodeReply(proxy.delete(request.getSrc(), request.getRecursive()));
      }
      default -> throw new IllegalArgumentException("Not a change of the site workload: " + type);
    };
  }

  /** Every response message of these methods has its result in field 1. */
  private static byte[] encodeReply(@Nullable Message result) {
    ByteBuf reply = Unpooled.buffer();
    if (result != null) {
      writeBytesField(reply, 1, result.toByteArray());
    }
    return ByteBufUtil.getBytes(reply);
  }

  private static byte[] encodeReply(boolean result) {
    ByteBuf reply = Unpooled.buffer();
    writeBooleanField(reply, 1, result);
    return ByteBufUtil.getBytes(reply);
  }
}
