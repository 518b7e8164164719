package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoWriter.writeStringField;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.driver.ClientIdentity;
import io.qjfs.bench.driver.Operation;
import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.Protocols;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.IsFileClosedRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.RenewLeaseRequestProto;

/**
 * The operations on the files that a logging service keeps open for the whole run. Its lease
 * holders have one user and share connections. Thread-safe.
 */
final class OpenFiles {
  private static final int FILES_PER_HOLDER = 5;
  private static final int PERMISSION = 0644;

  /** The stock client's interval: half of the soft limit. */
  private static final double RENEWAL_INTERVAL_SECONDS = 30;

  private static final RpcMethod IS_FILE_CLOSED = new RpcMethod(Protocols.CLIENT, "isFileClosed");

  private final String directory;
  private final int holderCount;
  private final boolean hasBlocks;
  private final AtomicInteger renewalCount = new AtomicInteger();

  /** With {@code hasBlocks}, each file has one block that is being written. */
  OpenFiles(String directory, int minimumFileCount, boolean hasBlocks) {
    this.directory = directory;
    this.hasBlocks = hasBlocks;
    holderCount = Math.ceilDiv(minimumFileCount, FILES_PER_HOLDER);
  }

  String getDirectory() {
    return directory;
  }

  int getFileCount() {
    return holderCount * FILES_PER_HOLDER;
  }

  double getRenewalsPerSecond() {
    return holderCount / RENEWAL_INTERVAL_SECONDS;
  }

  Operation newCreate(FileWrite.Context context, long fileIndex) {
    var entry = new WrittenEntry(getPath(fileIndex).getBytes(US_ASCII), false);
    var file = new WrittenFile(entry, new byte[0], hasBlocks ? 1 : 0, PERMISSION);
    return new HolderWrite(
        new FileWrite(context, file, PERMISSION, FileWrite.Mode.LEAVE_OPEN),
        getHolderName(fileIndex / FILES_PER_HOLDER));
  }

  /** Returns the renewal of the lease that was renewed least recently. */
  Operation newRenewal() {
    return new Renewal(getHolderName(Math.floorMod(renewalCount.getAndIncrement(), holderCount)));
  }

  /** Returns a read that fails if the file is no longer open. */
  Operation newCheck(long fileIndex) {
    return new OpenCheck(getPath(fileIndex));
  }

  private String getPath(long fileIndex) {
    return directory + "/writer-" + fileIndex / FILES_PER_HOLDER + "/events-" + fileIndex + ".log";
  }

  private String getHolderName(long holderIndex) {
    return "DFSClient_NONMAPREDUCE_" + directory.hashCode() + "_" + holderIndex;
  }

  private record HolderWrite(FileWrite write, String holderName) implements Operation {
    @Override
    public CallType getCallType() {
      return write.getCallType();
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      write.writeRequest(request, new ClientIdentity(client.user(), holderName.getBytes(US_ASCII)));
    }

    @Override
    public long processReply(ProtoReader reply) {
      return write.processReply(reply);
    }

    @Override
    public String getPath() {
      return write.getPath();
    }
  }

  private record Renewal(String holderName) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.RENEW_LEASE;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeStringField(request, RenewLeaseRequestProto.CLIENTNAME_FIELD_NUMBER, holderName);
    }

    @Override
    public long processReply(ProtoReader reply) {
      ReplyChecker.checkValue("replyLength", 0, reply.getLimit() - reply.getPosition());
      return FINISHED;
    }

    @Override
    public String getPath() {
      return holderName;
    }
  }

  private record OpenCheck(String path) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.OTHER_READ;
    }

    @Override
    public RpcMethod getMethod() {
      return IS_FILE_CLOSED;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeStringField(request, IsFileClosedRequestProto.SRC_FIELD_NUMBER, path);
    }

    @Override
    public long processReply(ProtoReader reply) {
      if (ReplyChecker.readResult(reply)) {
        throw new WrongAnswerException("result", false, true);
      }
      return FINISHED;
    }

    @Override
    public String getPath() {
      return path;
    }
  }
}
