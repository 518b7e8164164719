package io.qjfs.namespace.call;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;

import io.netty.buffer.ByteBuf;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.MalformedMessageException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.PathHint;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.jspecify.annotations.Nullable;

/** A method that changes no replicated state. */
@FunctionalInterface
public non-sealed interface ReadMethod extends ClientMethod {
  /**
   * Appends the response message, without a length prefix, to the heap buffer {@code reply}. Runs
   * on an event loop with the committed view. After an exception the content of {@code reply} is
   * undefined.
   */
  void execute(CallContext context, Caller caller, byte[] request, ByteBuf reply)
      throws RemoteError, NotReadyException;

  /** Returns a hint if the request starts with the field in which reads have their path. */
  static @Nullable PathHint findPathHint(byte[] request) {
    ProtoReader reader = new ProtoReader(request);
    try {
      if (!reader.hasRemaining()
          || reader.readTag()
              != ((GetFileInfoRequestProto.SRC_FIELD_NUMBER << 3) | LENGTH_DELIMITED)) {
        return null;
      }
      int length = reader.readLength();
      return new PathHint(request, reader.getPosition(), length);
    } catch (MalformedMessageException _) {
      // The method itself reports the error.
      return null;
    }
  }
}
