import io.qjfs.storagesim.site.SiteAge;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import io.qjfs.storagesim.site.SiteParameters;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.hadoop.fs.permission.AclEntryType;
import org.apache.hadoop.fs.permission.FsAction;
import org.apache.hadoop.hdfs.server.namenode.FSImageUtil;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.FileSummary;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeDirectorySection.DirEntry;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.AclFeatureProto;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.INodeSection.INode;
import org.apache.hadoop.hdfs.server.namenode.FsImageProto.StringTableSection;
import org.apache.hadoop.hdfs.util.MD5FileUtils;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.Message;

/**
 * Puts the benchmark's namespace, with empty files, into the fsimage of a newly formatted NameNode.
 * Arguments: FSIMAGE SCALE SEED SITE.
 */
public final class ImageGenerator {
  /** The value of dfs.image.parallel.target.sections in the tuned profile. */
  private static final int SUBSECTION_COUNT = 24;

  private static final int MESSAGES_PER_TASK = 2048;
  private static final int DEFAULT_SCOPE = 1 << 5;

  private final SiteModel model;
  private final RandomAccessFile image;
  private final FileSummary.Builder summary;

  private ImageGenerator(SiteModel model, RandomAccessFile image) throws IOException {
    this.model = model;
    this.image = image;
    summary = FSImageUtil.loadSummary(image).toBuilder();
  }

  public static void main(String[] arguments) throws IOException {
    var file = new File(arguments[0]);
    double scale = Double.parseDouble(arguments[1]);
    int nodeCount = SiteParameters.getDefaultNodeCount(scale);
    SiteAge age = SiteAge.valueOf(arguments[3].toUpperCase(Locale.ROOT));
    var parameters = new SiteParameters(scale, Long.parseLong(arguments[2]), nodeCount, true, age);
    try (var image = new RandomAccessFile(file, "rw")) {
      new ImageGenerator(new SiteModel(parameters), image).appendNamespace();
    }
    MD5FileUtils.saveMD5File(file, MD5FileUtils.computeMd5ForFile(file));
  }

  /** Appends new sections and a summary that refers to them instead of the empty ones. */
  private void appendNamespace() throws IOException {
    image.seek(image.length());
    List<String> names =
        Stream.concat(
                IntStream.range(0, SiteModel.OWNER_COUNT).mapToObj(SiteModel::getOwnerName),
                IntStream.range(0, SiteModel.GROUP_COUNT).mapToObj(SiteModel::getGroupName))
            .toList();
    long offset = image.getFilePointer();
    writeMessage(StringTableSection.newBuilder().setNumEntry(names.size()).build());
    for (int index = 0; index < names.size(); index++) {
      writeMessage(
          StringTableSection.Entry.newBuilder().setId(1 + index).setStr(names.get(index)).build());
    }
    replaceSection("STRING_TABLE", offset);

    offset = image.getFilePointer();
    long inodeCount = model.getInodeCount();
    long lastInodeId =
        LongStream.range(0, inodeCount)
            .parallel()
            .map(index -> model.newInode().selectInode(index).getInodeId())
            .max()
            .orElseThrow();
    writeMessage(
        INodeSection.newBuilder().setLastInodeId(lastInodeId).setNumInodes(inodeCount).build());
    writeSection("INODE", offset, inodeCount, this::createInode);
    writeSection("INODE_DIR", image.getFilePointer(), model.getDirectoryCount(), this::createEntry);

    offset = image.getFilePointer();
    writeMessage(summary.build());
    image.writeInt((int) (image.getFilePointer() - offset));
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
      for (byte[] bytes :
          LongStream.of(taskStarts)
              .parallel()
              .mapToObj(
                  start -> encodeRange(start, Math.min(end, start + MESSAGES_PER_TASK), messages))
              .toList()) {
        image.write(bytes);
      }
      summary.addSections(describeSection(name + "_SUB", subsectionOffset));
      subsectionOffset = image.getFilePointer();
    }
    replaceSection(name, offset);
  }

  private void writeMessage(Message message) throws IOException {
    image.write(encodeRange(0, 1, _ -> message));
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
    int index =
        summary.getSectionsList().stream().map(FileSummary.Section::getName).toList().indexOf(name);
    summary.setSections(index, describeSection(name, offset));
  }

  private FileSummary.Section describeSection(String name, long offset) throws IOException {
    return FileSummary.Section.newBuilder()
        .setName(name)
        .setOffset(offset)
        .setLength(image.getFilePointer() - offset)
        .build();
  }
}
