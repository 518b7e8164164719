package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoWriter.writeBooleanField;
import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.driver.ClientIdentity;
import io.qjfs.bench.driver.Operation;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;

/** The changes that consist of one call. */
final class Changes {
  private Changes() {}

  /** A call on {@link #path} whose result must be true. */
  interface BooleanChange extends Operation {
    byte[] path();

    @Override
    default long processReply(ProtoReader reply) {
      ReplyChecker.checkResultIsTrue(reply);
      return FINISHED;
    }

    @Override
    default String getPath() {
      return new String(path(), US_ASCII);
    }
  }

  static void writePermissionField(ByteBuf request, int fieldNumber, int permission) {
    int start = ProtoWriter.beginMessage(request, fieldNumber);
    writeVarintField(request, 1, permission);
    ProtoWriter.endMessage(request, start);
  }

  record Mkdirs(byte[] path, int permission) implements BooleanChange {
    @Override
    public CallType getCallType() {
      return CallType.MKDIRS;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeBytesField(request, 1, path);
      writePermissionField(request, 2, permission);
      writeBooleanField(request, 3, true);
    }
  }

  record Rename(byte[] path, byte[] destination) implements BooleanChange {
    @Override
    public CallType getCallType() {
      return CallType.RENAME;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeBytesField(request, 1, path);
      writeBytesField(request, 2, destination);
    }
  }

  record Delete(byte[] path, boolean recursive) implements BooleanChange {
    @Override
    public CallType getCallType() {
      return CallType.DELETE;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeBytesField(request, 1, path);
      writeBooleanField(request, 2, recursive);
    }
  }
}
