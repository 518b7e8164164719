package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoWriter.writeBooleanField;
import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;
import static io.qjfs.protocol.wire.ProtoWriter.writeStringField;
import static io.qjfs.protocol.wire.ProtoWriter.writeVarintField;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.qjfs.bench.driver.CallType;
import io.qjfs.bench.driver.ClientIdentity;
import io.qjfs.bench.driver.Operation;
import io.qjfs.bench.driver.WrongAnswerException;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.storagesim.site.SiteModel;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingRequestProto;

/** The read operations. */
final class Reads {
  static final int LISTING_PAGE_SIZE = 1000;

  private Reads() {}

  record GetFileInfo(ReplyChecker checker, ExpectedInode inode) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.GET_FILE_INFO;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      inode.writePath(request, 1);
    }

    @Override
    public long processReply(ProtoReader reply) {
      checker.checkFileInfo(reply, inode);
      return FINISHED;
    }

    @Override
    public String getPath() {
      return inode.getPath();
    }
  }

  record GetMissingFileInfo(byte[] path) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.GET_FILE_INFO;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeBytesField(request, 1, path);
    }

    @Override
    public long processReply(ProtoReader reply) {
      if (reply.hasRemaining()) {
        throw new WrongAnswerException("status", "absent", "present");
      }
      return FINISHED;
    }

    @Override
    public String getPath() {
      return new String(path, US_ASCII);
    }
  }

  record GetBlockLocations(ReplyChecker checker, ExpectedInode file) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.GET_BLOCK_LOCATIONS;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      file.writePath(request, 1);
      writeVarintField(request, 2, 0);
      writeVarintField(request, 3, ReplyChecker.PREFETCH_BLOCK_COUNT * SiteModel.BLOCK_SIZE);
    }

    @Override
    public long processReply(ProtoReader reply) {
      checker.checkBlockLocations(reply, file);
      return FINISHED;
    }

    @Override
    public String getPath() {
      return file.getPath();
    }
  }

  record GetContentSummary(String path, ExpectedSummary expected) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.GET_CONTENT_SUMMARY;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeStringField(request, 1, path);
    }

    @Override
    public long processReply(ProtoReader reply) {
      ReplyChecker.checkContentSummary(reply, expected);
      return FINISHED;
    }

    @Override
    public String getPath() {
      return path;
    }
  }

  /** The first page, with locations, of a directory whose files each have {@code blockCount}. */
  record GetLocatedListing(String path, int fileCount, int blockCount) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.GET_LISTING;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeStringField(request, GetListingRequestProto.SRC_FIELD_NUMBER, path);
      writeStringField(request, GetListingRequestProto.STARTAFTER_FIELD_NUMBER, "");
      writeBooleanField(request, GetListingRequestProto.NEEDLOCATION_FIELD_NUMBER, true);
    }

    @Override
    public long processReply(ProtoReader reply) {
      ReplyChecker.checkLocatedListing(reply, fileCount, blockCount);
      return FINISHED;
    }

    @Override
    public String getPath() {
      return path;
    }
  }

  /** Lists pages from {@code position} until one reaches {@code endPosition}. */
  static final class GetListing implements Operation {
    private final ReplyChecker checker;
    private final ModelInode directory;
    private final int endPosition;
    private int position;

    GetListing(ReplyChecker checker, ModelInode directory, int position, int endPosition) {
      this.checker = checker;
      this.directory = directory;
      this.position = position;
      this.endPosition = endPosition;
    }

    @Override
    public CallType getCallType() {
      return CallType.GET_LISTING;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      directory.writePath(request, 1);
      writeStringField(
          request,
          2,
          position == 0 ? "" : directory.getChild(position - 1).getSiteInode().getName());
      writeBooleanField(request, 3, false);
    }

    @Override
    public long processReply(ProtoReader reply) {
      position = checker.checkListing(reply, directory, position, LISTING_PAGE_SIZE);
      return position < endPosition ? NEXT_CALL : FINISHED;
    }

    @Override
    public String getPath() {
      return directory.getPath();
    }
  }
}
