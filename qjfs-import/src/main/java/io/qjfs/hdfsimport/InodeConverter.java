package io.qjfs.hdfsimport;

import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.common.StripeLayout;
import io.qjfs.hdfsimport.PartitionFile.Entry;
import io.qjfs.namespace.attribute.Quota;
import io.qjfs.namespace.request.Limits;
import io.qjfs.store.chunk.NamespaceChunkWriter;
import io.qjfs.store.chunk.StoredFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.INode;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.INodeDirectory;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.INodeFile;

/** Writes the inodes of an image as checkpoint records. Thread-safe. */
final class InodeConverter {
  /** Block groups are stored under the IDs below it. */
  private static final long FIRST_HDFS_BLOCK_ID = 1L << 30;

  private static final Comparator<Entry> CHECKPOINT_ORDER =
      Comparator.comparingInt(Entry::directory)
          .thenComparing(Entry::isChild)
          .thenComparing(entry -> entry.inode().getName().asReadOnlyByteBuffer());

  final LongAdder fileCount = new LongAdder();
  final LongAdder directoryCount = new LongAdder();
  final LongAdder openFileCount = new LongAdder();
  final LongAdder blockCount = new LongAdder();
  final LongAdder groupCount = new LongAdder();

  private final AttributeConverter attributes;
  private final Refusals refusals;
  private final long lastBlockId;

  InodeConverter(AttributeConverter attributes, Refusals refusals, long lastBlockId) {
    this.attributes = attributes;
    this.refusals = refusals;
    this.lastBlockId = lastBlockId;
  }

  /** Sorts and writes whole directories. */
  void writeEntries(List<Entry> entries, NamespaceChunkWriter writer) throws IOException {
    entries.sort(CHECKPOINT_ORDER);
    int startIndex = 0;
    while (startIndex < entries.size()) {
      Entry directory = entries.get(startIndex);
      if (directory.isChild()) {
        throw new IOException(
            "The image's parent of an inode is not a directory: inodeId="
                + directory.inode().getId());
      }
      int endIndex = startIndex + 1;
      while (endIndex < entries.size()
          && entries.get(endIndex).directory() == directory.directory()) {
        endIndex++;
      }
      writeDirectory(directory, endIndex - startIndex - 1, writer);
      for (Entry child : entries.subList(startIndex + 1, endIndex)) {
        writeChild(child, writer);
      }
      startIndex = endIndex;
    }
  }

  private void writeDirectory(Entry entry, int childCount, NamespaceChunkWriter writer)
      throws IOException {
    long inodeId = entry.inode().getId();
    INodeDirectory directory = entry.inode().getDirectory();
    if (directory.getTypeQuotas().getQuotasList().stream()
        .anyMatch(quota -> quota.getQuota() >= 0)) {
      refusals.addInode("Quotas by storage type", inodeId);
    }
    // HDFS stores the root's absent name quota as the maximum.
    long nameLimit =
        directory.getNsQuota() == Long.MAX_VALUE ? Quota.UNLIMITED : directory.getNsQuota();
    var quota = new Quota(nameLimit, directory.getDsQuota());
    writer.setNextExtension(
        attributes.convertExtension(inodeId, quota, directory.getAcl(), directory.getXAttrs()));
    writer.beginDirectory(
        entry.directory(),
        inodeId,
        attributes.convertAttributes(directory.getPermission(), 0, 0),
        directory.getModificationTime(),
        childCount);
    directoryCount.increment();
  }

  private void writeChild(Entry entry, NamespaceChunkWriter writer) throws IOException {
    INode inode = entry.inode();
    if (Stream.of(inode, inode.getFile(), inode.getDirectory())
        .anyMatch(message -> message.getUnknownFields().getSerializedSize() > 0)) {
      refusals.addInode("Inodes with fields that Apache Hadoop does not define", inode.getId());
    }
    byte[] name = inode.getName().toByteArray();
    if (name.length > NamespaceChunkWriter.MAX_NAME_BYTES) {
      refusals.addInode("Names of more than 255 bytes", inode.getId());
      return;
    }
    switch (inode.getType()) {
      case DIRECTORY -> writer.addSubdirectory(name, name.length, entry.ownNumber());
      case FILE -> writeFile(name, inode.getId(), inode.getFile(), writer);
      case SYMLINK -> refusals.addInode("Symbolic links", inode.getId());
    }
  }

  private void writeFile(byte[] name, long inodeId, INodeFile file, NamespaceChunkWriter writer)
      throws IOException {
    StripeLayout layout =
        file.hasErasureCodingPolicyID()
            ? attributes.convertLayout(
                inodeId, policy -> policy.id() == file.getErasureCodingPolicyID())
            : null;
    if (file.hasErasureCodingPolicyID() && layout == null) {

      return;
    }
    attributes.checkStoragePolicy(inodeId, file.getStoragePolicyID());
    if (file.getReplication() > Limits.MAX_REPLICATION
        || file.getPreferredBlockSize()
            > Limits.MAX_BLOCK_SIZE / (layout == null ? 1 : layout.dataUnits())) {
      refusals.addInode("Files with more than 512 replicas or blocks above 1 TiB", inodeId);
    }
    List<StoredFile.Block> blocks =
        file.getBlocksList().stream()
            .map(
                block ->
                    new StoredFile.Block(
                        layout == null
                            ? block.getBlockId()
                            : InternalIds.getRowId(block.getBlockId()),
                        block.getGenStamp(),
                        block.getNumBytes()))
            .toList();
    if (layout != null
        && blocks.stream().anyMatch(block -> block.blockId() >= FIRST_HDFS_BLOCK_ID)) {
      refusals.addInode(
          "Erasure-coded files that follow the cluster's first 2^30 block groups", inodeId);
    } else if (blocks.stream()
        .anyMatch(block -> block.blockId() <= 0 || block.blockId() > lastBlockId)) {
      refusals.addInode("Files with random block IDs from before Hadoop 2.1 (copy them)", inodeId);
    }
    var stored =
        new StoredFile(
            name,
            inodeId,
            attributes.convertAttributes(
                file.getPermission(),
                layout == null ? file.getReplication() : layout.getCode(),
                file.getPreferredBlockSize()),
            file.getModificationTime(),
            file.getAccessTime(),
            blocks);
    writer.setNextExtension(
        attributes.convertExtension(inodeId, Quota.NONE, file.getAcl(), file.getXAttrs()));
    if (file.hasFileUC()) {
      writer.addOpenFile(
          stored,
          file.getFileUC().getClientNameBytes().toByteArray(),
          file.getFileUC().getClientMachineBytes().toByteArray());
      openFileCount.increment();
    } else {
      writer.addFile(stored);
    }
    fileCount.increment();
    blockCount.add(blocks.size());
    groupCount.add(layout == null ? 0 : blocks.size());
  }
}
