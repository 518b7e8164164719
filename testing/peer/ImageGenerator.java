import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.permission.AclEntryType;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.BlockProto;
import org.apache.hadoop.hdfs.server.namenode.FSImageUtil;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.FileSummary;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeDirectorySection.DirEntry;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.AclFeatureProto;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.INode;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.NameSystemSection;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.StringTableSection;
import org.apache.hadoop.hdfs.util.MD5FileUtils;
import org.apache.hadoop.io.MD5Hash;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Message;

/**
 * Puts the benchmark's namespace into the fsimage of a newly formatted NameNode. Arguments: FSIMAGE
 * SCALE SEED SITE. Only the imported site has blocks, and a NameNode's unsorted inodes.
 */
public final class ImageGenerator {
  /** The value of dfs.image.parallel.target.sections in the tuned profile. */
  private static final int SUBSECTION_COUNT = 24;

  private static final int MESSAGES_PER_TASK = 2048;
  private static final int DEFAULT_SCOPE = 1 << 5;
  private static final long LARGE_PRIME = 2_654_435_761L;

  private final SiteModel model;
  private final RandomAccessFile image;
  private final FileSummary.Builder summary;
  private final MessageDigest checksum = MD5Hash.getDigester();
  private CompletableFuture<Void> pendingOutput = CompletableFuture.completedFuture(null);
  private long position;

  private ImageGenerator(SiteModel model, RandomAccessFile image) throws IOException {
    this.model = model;
    this.image = image;
    summary = FSImageUtil.loadSummary(image).toBuilder();
    position = image.length();
    checksum.update(image.getChannel().map(FileChannel.MapMode.READ_ONLY, 0, position));
  }

  public static void main(String[] arguments) throws IOException {
    var file = new File(arguments[0]);
    double scale = Double.parseDouble(arguments[1]);
    SiteAge age = SiteAge.valueOf(arguments[3].toUpperCase(Locale.ROOT));
    long seed = Long.parseLong(arguments[2]);
    int nodeCount = SiteParameters.getDefaultNodeCount(scale, age);
    var parameters = new SiteParameters(scale, seed, nodeCount, age != SiteAge.IMPORTED, age);
    try (var image = new RandomAccessFile(file, "rw")) {
      var generator = new ImageGenerator(new SiteModel(parameters), image);
      generator.appendNamespace();
      MD5FileUtils.saveMD5File(file, new MD5Hash(generator.checksum.digest()));
    }
  }

  /** Appends new sections and a summary that refers to them instead of the empty ones. */
  private void appendNamespace() throws IOException {
    image.seek(image.length());
    List<String> names =
        Stream.concat(
                IntStream.range(0, SiteModel.OWNER_COUNT).mapToObj(SiteModel::getOwnerName),
                IntStream.range(0, SiteModel.GROUP_COUNT).mapToObj(SiteModel::getGroupName))
            .toList();
    long offset = position;
    writeMessage(StringTableSection.newBuilder().setNumEntry(names.size()).build());
    for (int index = 0; index < names.size(); index++) {
      writeMessage(
          StringTableSection.Entry.newBuilder().setId(1 + index).setStr(names.get(index)).build());
    }
    replaceSection("STRING_TABLE", offset);
    writeCounters();

    offset = position;
    long inodeCount = model.getInodeCount();
    long lastInodeId =
        LongStream.range(0, inodeCount)
            .parallel()
            .map(index -> model.newInode().selectInode(index).getInodeId())
            .max()
            .orElseThrow();
    writeMessage(
        INodeSection.newBuilder().setLastInodeId(lastInodeId).setNumInodes(inodeCount).build());
    long step = model.getParameters().emptyFiles() ? 1 : LARGE_PRIME % inodeCount;
    writeSection("INODE", offset, inodeCount, index -> createInode(index * step % inodeCount));
    writeSection("INODE_DIR", position, model.getDirectoryCount(), this::createEntry);

    offset = position;
    writeMessage(summary.build());
    int summaryBytes = (int) (position - offset);
    writeArrays(List.of(ByteBuffer.allocate(Integer.BYTES).putInt(summaryBytes).array()));
    pendingOutput.join();
  }

  private void writeCounters() throws IOException {
    FileSummary.Section section = summary.getSections(findSection("NS_INFO"));
    byte[] bytes = new byte[(int) section.getLength()];
    image.getChannel().read(ByteBuffer.wrap(bytes), section.getOffset());
    NameSystemSection formatted =
        NameSystemSection.parseDelimitedFrom(new ByteArrayInputStream(bytes));
    long offset = position;
    writeMessage(
        formatted.toBuilder()
            .setLastAllocatedBlockId(
                findMaximum(model.getBlocks()::getBlockId, formatted.getLastAllocatedBlockId()))
            .setGenstampV2(
                findMaximum(model.getBlocks()::getGenerationStamp, formatted.getGenstampV2()))
            .build());
    replaceSection("NS_INFO", offset);
  }

  private long findMaximum(LongUnaryOperator valueOfRank, long minimum) {
    return LongStream.range(0, model.getBlockCount())
        .parallel()
        .map(valueOfRank)
        .reduce(minimum, Math::max);
  }

  private Message createInode(long inodeIndex) {
    SiteInode inode = model.newInode().selectInode(inodeIndex);
    long ownerId = 1L + inode.getOwnerIndex();
    long groupId = 1L + SiteModel.OWNER_COUNT + inode.getGroupIndex();
    long permission = ownerId << 40 | groupId << 16 | inode.getPermission();
    INode.Builder message =
        INode.newBuilder()
            .setId(inode.getInodeId())
            .setName(ByteString.copyFromUtf8(inode.getName()));
    if (inode.isDirectory()) {
      message
          .setType(INode.Type.DIRECTORY)
          .setDirectory(
              INodeSection.INodeDirectory.newBuilder()
                  .setModificationTime(inode.getModificationTime())
                  .setNsQuota(
                      inodeIndex == SiteModel.ROOT_INDEX ? Long.MAX_VALUE : inode.getNameQuota())
                  .setDsQuota(inode.getSpaceQuota())
                  .setPermission(permission));
    } else {
      message
          .setType(INode.Type.FILE)
          .setFile(
              INodeSection.INodeFile.newBuilder()
                  .setReplication(inode.getReplication())
                  .setModificationTime(inode.getModificationTime())
                  .setAccessTime(inode.getAccessTime())
                  .setPreferredBlockSize(SiteModel.BLOCK_SIZE)
                  .setPermission(permission));
    }
    for (int index = 0; index < inode.getBlockCount(); index++) {
      message
          .getFileBuilder()
          .addBlocks(
              BlockProto.newBuilder()
                  .setBlockId(inode.getBlockId(index))
                  .setGenStamp(inode.getGenerationStamp(index))
                  .setNumBytes(inode.getBlockLength(index)));
    }
    if (inode.hasAcl() && inode.isDirectory()) {
      message.getDirectoryBuilder().setAcl(createAcl(inode));
    } else if (inode.hasAcl()) {
      message.getFileBuilder().setAcl(createAcl(inode));
    }
    return message.build();
  }

  /** Returns the entries that the mode does not hold. */
  private static AclFeatureProto createAcl(SiteInode inode) {
    List<Integer> groupEntries =
        IntStream.concat(
                IntStream.of(0),
                inode.getAclGroupIndexes().map(index -> 1 + SiteModel.OWNER_COUNT + index))
            .mapToObj(nameId -> encodeAclEntry(AclEntryType.GROUP, nameId, FsAction.READ_EXECUTE))
            .toList();
    AclFeatureProto.Builder acl = AclFeatureProto.newBuilder().addAllEntries(groupEntries);
    if (inode.isDirectory()) {
      acl.addEntries(DEFAULT_SCOPE | encodeAclEntry(AclEntryType.USER, 0, FsAction.ALL));
      groupEntries.forEach(entry -> acl.addEntries(DEFAULT_SCOPE | entry));
      acl.addEntries(DEFAULT_SCOPE | encodeAclEntry(AclEntryType.MASK, 0, FsAction.READ_EXECUTE));
      acl.addEntries(DEFAULT_SCOPE | encodeAclEntry(AclEntryType.OTHER, 0, FsAction.NONE));
    }
    return acl.build();
  }

  /** An entry has, from the lowest bit: access (3), type (2), scope (1) and the name's ID. */
  private static int encodeAclEntry(AclEntryType type, int nameId, FsAction access) {
    return nameId << 6 | type.ordinal() << 3 | access.ordinal();
  }

  private Message createEntry(long directoryIndex) {
    SiteInode inode = model.newInode().selectInode(directoryIndex);
    DirEntry.Builder entry = DirEntry.newBuilder().setParent(inode.getInodeId());
    for (int position = 0, count = inode.getChildCount(); position < count; position++) {
      entry.addChildren(inode.selectChild(directoryIndex, position).getInodeId());
    }
    return entry.build();
  }

  /** Writes {@code count} messages as the subsections that a NameNode loads in parallel. */
  private void writeSection(String name, long offset, long count, LongFunction<Message> messages)
      throws IOException {
    long subsectionOffset = offset;
    for (int index = 0; index < SUBSECTION_COUNT; index++) {
      long end = count * (index + 1) / SUBSECTION_COUNT;
      long[] taskStarts =
          LongStream.iterate(
                  count * index / SUBSECTION_COUNT,
                  start -> start < end,
                  start -> start + MESSAGES_PER_TASK)
              .toArray();
      writeArrays(
          LongStream.of(taskStarts)
              .parallel()
              .mapToObj(
                  start -> encodeRange(start, Math.min(end, start + MESSAGES_PER_TASK), messages))
              .toList());
      summary.addSections(describeSection(name + "_SUB", subsectionOffset));
      subsectionOffset = position;
    }
    replaceSection(name, offset);
  }

  private void writeMessage(Message message) throws IOException {
    writeArrays(List.of(encodeRange(0, 1, _ -> message)));
  }

  /** Writing and hashing overlap with each other, and with encoding the next arrays. */
  private void writeArrays(List<byte[]> arrays) {
    pendingOutput.join();
    position += arrays.stream().mapToLong(bytes -> bytes.length).sum();
    Executor newThread = Thread.ofPlatform()::start;
    pendingOutput =
        CompletableFuture.allOf(
            CompletableFuture.runAsync(() -> arrays.forEach(checksum::update), newThread),
            CompletableFuture.runAsync(() -> arrays.forEach(this::writeArray), newThread));
  }

  private void writeArray(byte[] bytes) {
    try {
      image.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] encodeRange(long start, long end, LongFunction<Message> messages) {
    var output = new ByteArrayOutputStream();
    try {
      for (long index = start; index < end; index++) {
        messages.apply(index).writeDelimitedTo(output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private void replaceSection(String name, long offset) throws IOException {
    summary.setSections(findSection(name), describeSection(name, offset));
  }

  private int findSection(String name) {
    return summary.getSectionsList().stream()
        .map(FileSummary.Section::getName)
        .toList()
        .indexOf(name);
  }

  private FileSummary.Section describeSection(String name, long offset) throws IOException {
    return FileSummary.Section.newBuilder()
        .setName(name)
        .setOffset(offset)
        .setLength(position - offset)
        .build();
  }
}
