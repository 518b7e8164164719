package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.inode.NamespaceView;
import java.util.stream.Collectors;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.FsPermissionProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CompleteResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DirectoryListingProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the directly written replies with Hadoop's generated classes. */
class ReplyEncodingTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void statusEqualsGeneratedMessage() throws Exception {
    HdfsFileStatusProto expected =
        HdfsFileStatusProto.newBuilder()
            .setFileType(HdfsFileStatusProto.FileType.IS_FILE)
            .setPath(ByteString.EMPTY)
            .setLength(0)
            .setPermission(FsPermissionProto.newBuilder().setPerm(0666))
            .setOwner("alice")
            .setGroup("supergroup")
            .setModificationTime(NamespaceFixture.TIME_MILLIS)
            .setAccessTime(NamespaceFixture.TIME_MILLIS)
            .setBlockReplication(2)
            .setBlocksize(100)
            .setFileId(NamespaceView.ROOT_INODE_ID + 2)
            .setChildrenNum(0)
            .build();

    assertThat(namespace.createFile(ALICE, "/directory/file")).isEqualTo(expected);
    assertThat(namespace.callMethod(BOB, "getFileInfo", "src: '/directory/file'"))
        .isEqualTo(GetFileInfoResponseProto.newBuilder().setFs(expected).build().toByteArray());
  }

  @Test
  void booleanOutcomesEqualGeneratedMessages() {
    assertThat(Outcomes.TRUE)
        .isEqualTo(CompleteResponseProto.newBuilder().setResult(true).build().toByteArray());
    assertThat(Outcomes.FALSE)
        .isEqualTo(CompleteResponseProto.newBuilder().setResult(false).build().toByteArray());
  }

  @Test
  void addBlockReplyHasOffsetAndTargets() throws Exception {
    namespace.createFile(ALICE, "/file");
    ExtendedBlockProto first = namespace.addBlock(ALICE, "/file", null, 70);
    String request = "src: '/file' clientName: 'alice' previous {%s}";

    byte[] reply = namespace.callMethod(ALICE, "addBlock", request, first);

    LocatedBlockProto second = AddBlockResponseProto.parseFrom(reply).getBlock();
    assertThat(second.getOffset()).isEqualTo(70);
    assertThat(second.getB().getBlockId()).isEqualTo(first.getBlockId() + 1);
    assertThat(second.getLocs(0).getId().getDatanodeUuid()).isEqualTo("node-7");
    assertThat(namespace.callMethod(ALICE, "addBlock", request, first))
        .as("a resend")
        .isEqualTo(reply);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 0",
    "0, 100, 0",
    "0, 101, 0 100",
    "99, 2, 0 100",
    "100, 0, 100",
    "150, 9223372036854775807, 100 200",
    "250, 10, ''"
  })
  void locationsCoverRequestedRange(long offset, long length, String expectedOffsets)
      throws Exception {
    ExtendedBlockProto last = namespace.writeFile(ALICE, "/file", 100, 100, 50);

    LocatedBlocksProto locations = namespace.getLocations("/file", offset, length);

    assertThat(
            locations.getBlocksList().stream()
                .map(block -> Long.toString(block.getOffset()))
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedOffsets);
    assertThat(locations.getFileLength()).isEqualTo(250);
    assertThat(locations.getLastBlock().getB()).isEqualTo(last);
    assertThat(locations.getLastBlock().getOffset()).isEqualTo(200);
    assertThat(locations.getIsLastBlockComplete()).isTrue();
  }

  @Test
  void listingIsPagedByEntriesAndByReplicas() throws Exception {
    for (int index = 0; index < 1200; index++) {
      namespace.writeFile(ALICE, "/directory/%04d".formatted(index), 1);
    }
    assertThat(getListing("", false).getRemainingEntries()).isEqualTo(200);
    assertThat(getListing("", true).getRemainingEntries()).isEqualTo(700);
    DirectoryListingProto lastPage = getListing("0999", true);
    assertThat(lastPage.getPartialListingList())
        .hasSize(200)
        .allMatch(status -> status.getLocations().getBlocksCount() == 1);
    assertThat(lastPage.getPartialListing(0).getPath().toStringUtf8()).isEqualTo("1000");
  }

  private DirectoryListingProto getListing(String startAfter, boolean needsLocations)
      throws Exception {
    byte[] reply =
        namespace.callMethod(
            ALICE,
            "getListing",
            "src: '/directory' startAfter: '%s' needLocation: %b",
            startAfter,
            needsLocations);
    GetListingResponseProto response = GetListingResponseProto.parseFrom(reply);
    assertThat(response.toByteArray()).isEqualTo(reply);
    return response.getDirList();
  }
}
