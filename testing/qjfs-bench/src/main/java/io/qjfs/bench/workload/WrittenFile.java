package io.qjfs.bench.workload;

import static io.qjfs.protocol.wire.ProtoReader.LENGTH_DELIMITED;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.storagesim.site.SiteModel;
import org.jspecify.annotations.Nullable;

/** A file that the driver writes, with the results that the server has acknowledged. */
final class WrittenFile implements ExpectedInode {
  private static final int ID_OFFSET = 0;
  private static final int STAMP_OFFSET = 1;
  private static final int NODES_OFFSET = 2;
  private static final int BLOCK_STRIDE = NODES_OFFSET + SiteModel.REPLICATION;

  private final WrittenEntry entry;
  private final byte[] pathSuffix;
  private final long length;
  private final int permission;
  private final long[] blocks;
  private long inodeId = UNKNOWN;
  private @Nullable String owner;
  private int minimumLocationCount = 1;

  /** The file's path is that of {@code entry} followed by {@code pathSuffix}. */
  WrittenFile(WrittenEntry entry, byte[] pathSuffix, long length, int permission) {
    this.entry = entry;
    this.pathSuffix = pathSuffix;
    this.length = length;
    this.permission = permission;
    blocks = new long[getBlockCount() * BLOCK_STRIDE];
  }

  WrittenEntry getEntry() {
    return entry;
  }

  void setOwner(String owner) {
    this.owner = owner;
  }

  void setInodeId(long inodeId) {
    this.inodeId = inodeId;
  }

  void setBlock(int blockIndex, LocatedBlockReply block) {
    int start = blockIndex * BLOCK_STRIDE;
    blocks[start + ID_OFFSET] = block.blockId;
    blocks[start + STAMP_OFFSET] = block.generationStamp;
    for (int index = 0; index < SiteModel.REPLICATION; index++) {
      blocks[start + NODES_OFFSET + index] = block.nodeIndexes[index];
    }
  }

  /** Requires every location from now on, because all incremental reports were acknowledged. */
  void markFullyReported() {
    minimumLocationCount = SiteModel.REPLICATION;
  }

  @Override
  public void writePath(ByteBuf request, int fieldNumber) {
    ProtoWriter.writeTag(request, fieldNumber, LENGTH_DELIMITED);
    ProtoWriter.writeVarint(request, entry.getPath().length + pathSuffix.length);
    request.writeBytes(entry.getPath()).writeBytes(pathSuffix);
  }

  @Override
  public String getPath() {
    return new String(entry.getPath(), US_ASCII) + new String(pathSuffix, US_ASCII);
  }

  @Override
  public boolean isDirectory() {
    return false;
  }

  @Override
  public long getInodeId() {
    return inodeId;
  }

  @Override
  public long getLength() {
    return length;
  }

  @Override
  public int getPermission() {
    return permission;
  }

  @Override
  public int getReplication() {
    return SiteModel.REPLICATION;
  }

  @Override
  public void checkOwnership(FileStatusReply status) {
    status.owner.checkEquals("owner", owner);
  }

  @Override
  public long getModificationTime() {
    return UNKNOWN;
  }

  @Override
  public int getChildCount() {
    return 0;
  }

  @Override
  public long getBlockId(int blockIndex) {
    return blocks[blockIndex * BLOCK_STRIDE + ID_OFFSET];
  }

  @Override
  public long getGenerationStamp(int blockIndex) {
    return blocks[blockIndex * BLOCK_STRIDE + STAMP_OFFSET];
  }

  @Override
  public void getReplicaNodes(int blockIndex, int[] nodeIndexes) {
    for (int index = 0; index < SiteModel.REPLICATION; index++) {
      nodeIndexes[index] = (int) blocks[blockIndex * BLOCK_STRIDE + NODES_OFFSET + index];
    }
  }

  @Override
  public int getMinimumLocationCount() {
    return minimumLocationCount;
  }
}
