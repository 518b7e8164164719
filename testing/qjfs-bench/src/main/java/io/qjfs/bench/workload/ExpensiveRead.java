package io.qjfs.bench.workload;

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
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ContentSummaryProto;

/** The reads that take a server the longest, which the clients of a flood repeat. */
public enum ExpensiveRead {
  /** A listing with the locations of a file of 800 blocks. */
  LISTINGS,
  /** The locations of a whole file of 10,000 blocks. */
  LOCATIONS,
  /** A random page of the largest directory. */
  PAGES,
  /** The content summary of a subdirectory of the root. */
  SUMMARIES,
  /** The content summary of the root, whose subtree is not world-readable. */
  ROOT;

  private static final int LISTED_FILE_COUNT = 4;
  private static final int LISTED_BLOCK_COUNT = 800;
  private static final int LOCATED_BLOCK_COUNT = 10_000;

  /** The listed files and the located one. */
  static final int FILE_COUNT = LISTED_FILE_COUNT + 1;

  /** Returns the write of one of the files that these reads need. */
  static Operation newFileWrite(
      OperationGenerator generator, SiteModel model, String directory, long fileIndex) {
    boolean isListed = fileIndex < LISTED_FILE_COUNT;
    return generator.newUntrackedWrite(
        (directory + (isListed ? "/listed/" + fileIndex : "/located")).getBytes(US_ASCII),
        getBlockCount(model, isListed ? LISTED_BLOCK_COUNT : LOCATED_BLOCK_COUNT)
            * SiteModel.BLOCK_SIZE,
        0644,
        0644);
  }

  private static int getBlockCount(SiteModel model, int nominalCount) {
    return model.getParameters().emptyFiles() ? 0 : nominalCount;
  }

  Operation newOperation(OperationGenerator generator, SiteModel model, String directory) {
    return switch (this) {
      case LISTINGS ->
          new Reads.GetLocatedListing(
              directory + "/listed", LISTED_FILE_COUNT, getBlockCount(model, LISTED_BLOCK_COUNT));
      case LOCATIONS ->
          new GetAllLocations(directory + "/located", getBlockCount(model, LOCATED_BLOCK_COUNT));
      case PAGES -> generator.newRandomPage(model.getLargestDirectory());
      case SUMMARIES -> generator.newDepartmentSummary();
      case ROOT ->
          new GetRootSummary(
              model.getFileCount()
                  - model.newInode().selectInode(model.getLargeSubtree()).getSummary().fileCount());
    };
  }

  private record GetAllLocations(String path, int blockCount) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.GET_BLOCK_LOCATIONS;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeStringField(request, GetBlockLocationsRequestProto.SRC_FIELD_NUMBER, path);
      writeVarintField(request, GetBlockLocationsRequestProto.OFFSET_FIELD_NUMBER, 0);
      writeVarintField(
          request,
          GetBlockLocationsRequestProto.LENGTH_FIELD_NUMBER,
          blockCount * SiteModel.BLOCK_SIZE);
    }

    @Override
    public long processReply(ProtoReader reply) {
      ReplyChecker.checkBlockCount(reply, 1, blockCount);
      return FINISHED;
    }

    @Override
    public String getPath() {
      return path;
    }
  }

  /** The load changes the totals, and another scenario may have deleted the large subtree. */
  private record GetRootSummary(long minimumFileCount) implements Operation {
    @Override
    public CallType getCallType() {
      return CallType.GET_CONTENT_SUMMARY;
    }

    @Override
    public void writeRequest(ByteBuf request, ClientIdentity client) {
      writeStringField(request, 1, getPath());
    }

    @Override
    public long processReply(ProtoReader reply) {
      ReplyChecker.seekMessageField(reply, 1, "summary");
      reply.beginMessage();
      int tag = reply.readTag();
      for (; tag >>> 3 != ContentSummaryProto.FILECOUNT_FIELD_NUMBER; tag = reply.readTag()) {
        reply.skipField(tag);
      }
      long fileCount = reply.readVarint();
      if (fileCount < minimumFileCount) {
        throw new WrongAnswerException("fileCount", "at least " + minimumFileCount, fileCount);
      }
      return FINISHED;
    }

    @Override
    public String getPath() {
      return "/";
    }
  }
}
