package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.blocks.recovery.RecoveryDecision;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.store.inode.Inode;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateFlagProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.CreateResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetContentSummaryResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetListingResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.AddErasureCodingPoliciesResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.GetErasureCodingPoliciesResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.GetErasureCodingPolicyResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AddErasureCodingPolicyResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ContentSummaryProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Erasure coding policies and files. The fixture also replays every edit on a second store. */
class StripedFileTest {
  private static final String POLICY = "RS-3-2-1k";
  private static final String DEFINITION =
      "ecPolicies { id: 0 cellSize: %d schema { codecName: '%s' dataUnits: %d parityUnits: %d } }";
  private static final String WRITER = "src: '/cold/file' clientName: 'alice' ";
  private static final long BLOCK_SIZE = 2048;
  private static final long GROUP_SIZE = 3 * BLOCK_SIZE;
  private static final int POLICY_ID = 64;

  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @BeforeEach
  void createStripedDirectory() throws Exception {
    namespace.setFeatureLevel(FeatureLevel.LATEST);
    addPolicy(1024, "rs", 3, 2);
    namespace.callMethod(ROOT, "enableErasureCodingPolicy", "ecPolicyName: '%s'", POLICY);
    namespace.makeDirectory(ALICE, "/cold", 0755);
    setPolicy("/cold", POLICY);
  }

  private AddErasureCodingPolicyResponseProto addPolicy(
      int cellSize, String codec, int dataUnits, int parityUnits) throws Exception {
    return AddErasureCodingPoliciesResponseProto.parseFrom(
            namespace.callMethod(
                ROOT,
                "addErasureCodingPolicies",
                DEFINITION,
                cellSize,
                codec,
                dataUnits,
                parityUnits))
        .getResponses(0);
  }

  private void setPolicy(String path, String name) throws Exception {
    namespace.callMethod(
        ALICE, "setErasureCodingPolicy", "src: '%s' ecPolicyName: '%s'", path, name);
  }

  private static String formatCreate(String path, int flags, String fields) {
    return "src: '%s' masked { perm: 0644 } clientName: 'alice' createFlag: %d createParent: true replication: 3 blockSize: %d %s"
        .formatted(path, flags, BLOCK_SIZE, fields);
  }

  private HdfsFileStatusProto createFile(String path, int flags, String fields) throws Exception {
    return CreateResponseProto.parseFrom(
            namespace.callMethod(ALICE, "create", formatCreate(path, flags, fields)))
        .getFs();
  }

  /** Returns the last group of a file that stays open. */
  private ExtendedBlockProto writeGroups(String path, long... lengths) throws Exception {
    createFile(path, 1, "");
    ExtendedBlockProto last = null;
    for (long length : lengths) {
      last = namespace.addBlock(ALICE, path, last, length);
    }
    return last;
  }

  private byte[] completeFile(String path, ExtendedBlockProto last) throws Exception {
    return namespace.callMethod(
        ALICE, "complete", "src: '%s' clientName: 'alice' last {%s}", path, last);
  }

  private ContentSummaryProto getSummary(String path) throws Exception {
    return GetContentSummaryResponseProto.parseFrom(
            namespace.callMethod(ROOT, "getContentSummary", "path: '%s'", path))
        .getSummary();
  }

  private int getPolicyId(String path) throws Exception {
    ErasureCodingPolicyProto policy =
        GetErasureCodingPolicyResponseProto.parseFrom(
                namespace.callMethod(ROOT, "getErasureCodingPolicy", "src: '%s'", path))
            .getEcPolicy();
    HdfsFileStatusProto status = namespace.getFileInfo(path).getFs();
    assertThat(status.getEcPolicy()).isEqualTo(policy);
    assertThat(status.getFlags())
        .isEqualTo(policy.hasId() ? HdfsFileStatusProto.Flags.HAS_EC_VALUE : 0);
    return policy.getId();
  }

  private List<String> listPolicyStates() throws Exception {
    return GetErasureCodingPoliciesResponseProto.parseFrom(
            namespace.callMethod(BOB, "getErasureCodingPolicies", ""))
        .getEcPoliciesList()
        .stream()
        .map(policy -> policy.getId() + " " + policy.getState())
        .toList();
  }

  @Test
  void newFilesTakeTheNearestPolicyAndKeepIt() throws Exception {
    HdfsFileStatusProto status = createFile("/cold/a/b/c/file", 1, "");
    assertThat(status).isEqualTo(namespace.getFileInfo("/cold/a/b/c/file").getFs());
    assertThat(status.getBlockReplication()).isOne();
    assertThat(status.getEcPolicy().getName()).isEqualTo(POLICY);
    assertThat(getPolicyId("/cold/a/b/c")).isEqualTo(POLICY_ID);
    assertThat(
            GetListingResponseProto.parseFrom(
                    namespace.callMethod(
                        ALICE, "getListing", "src: '/cold' startAfter: '' needLocation: false"))
                .getDirList()
                .getPartialListing(0)
                .getEcPolicy())
        .isEqualTo(status.getEcPolicy());

    setPolicy("/cold/a", "replication");
    assertThat(createFile("/cold/a/b/c/replicated", 1, "").getBlockReplication()).isEqualTo(3);
    assertThat(getPolicyId("/cold/a/b")).isZero();
    assertThat(getSummary("/cold/a/b").getErasureCodingPolicy()).isEqualTo("replication");
    assertThat(getPolicyId("/cold/a/b/c/file")).isEqualTo(POLICY_ID);

    namespace.callMethod(ALICE, "unsetErasureCodingPolicy", "src: '/cold/a'");
    assertThat(getPolicyId("/cold/a/b")).isEqualTo(POLICY_ID);
    assertThat(getPolicyId("/cold/a/b/c/replicated")).isZero();
    namespace.assertError(
        ErrorType.NO_EC_POLICY_SET, ALICE, "unsetErasureCodingPolicy", "src: '/cold/a'");
    namespace.assertError(
        ErrorType.ACCESS_CONTROL, BOB, "unsetErasureCodingPolicy", "src: '/cold'");
  }

  @Test
  void createOverridesTheDirectorysPolicy() throws Exception {
    int replicateFlags = 1 | CreateFlagProto.SHOULD_REPLICATE_VALUE;
    String policyField = "ecPolicyName: '" + POLICY + "'";

    assertThat(createFile("/cold/replicated", replicateFlags, "").hasEcPolicy()).isFalse();
    assertThat(createFile("/striped", 1, policyField).getEcPolicy().getId()).isEqualTo(POLICY_ID);
    namespace.assertError(
        ErrorType.HADOOP_ILLEGAL_ARGUMENT, () -> createFile("/both", replicateFlags, policyField));
    namespace.assertError(
        ErrorType.HADOOP_ILLEGAL_ARGUMENT,
        () -> createFile("/disabled", 1, "ecPolicyName: 'XOR-2-1-1024k'"));
    assertThatThrownBy(() -> createFile("/small-blocks", 1, "ecPolicyName: 'RS-6-3-1024k'"))
        .hasMessageContaining("blockSize=2048");
    assertThatThrownBy(
            () ->
                namespace.callMethod(
                    ALICE,
                    "create",
                    formatCreate("/forged", 1, "")
                        .replace(
                            "replication: 3", "replication: " + StripeLayout.RS_3_2.getCode())))
        .hasMessageContaining("replication=");
  }

  @Test
  void preparedCreateFollowsALaterPolicyChange() throws Exception {
    namespace.makeDirectory(ALICE, "/cold/a/b", 0755);
    Change create = namespace.parseChange(ALICE, "create", formatCreate("/cold/a/b/file", 1, ""));
    namespace.prepareChange(create, false);
    setPolicy("/cold/a", "replication");

    assertThat(
            CreateResponseProto.parseFrom(namespace.commitChange("create", create))
                .getFs()
                .hasEcPolicy())
        .isFalse();
  }

  @Test
  void removedPolicyKeepsItsIdAndItsDirectories() throws Exception {
    namespace.assertError(
        ErrorType.ACCESS_CONTROL, ALICE, "removeErasureCodingPolicy", "ecPolicyName: '%s'", POLICY);
    namespace.assertError(
        ErrorType.HADOOP_ILLEGAL_ARGUMENT,
        ROOT,
        "removeErasureCodingPolicy",
        "ecPolicyName: 'RS-6-3-1024k'");
    namespace.callMethod(ROOT, "removeErasureCodingPolicy", "ecPolicyName: '%s'", POLICY);
    namespace.callMethod(ROOT, "disableErasureCodingPolicy", "ecPolicyName: '%s'", POLICY);

    assertThat(listPolicyStates())
        .containsExactly(
            "5 DISABLED", "2 DISABLED", "64 REMOVED", "1 ENABLED", "3 DISABLED", "4 DISABLED");
    assertThat(createFile("/cold/file", 1, "").getEcPolicy().getId()).isEqualTo(POLICY_ID);
    assertThatThrownBy(() -> setPolicy("/cold", POLICY)).hasMessageContaining("not enabled");
    assertThat(addPolicy(1024, "rs", 3, 2).getPolicy().getId()).isEqualTo(POLICY_ID);
    assertThat(addPolicy(1 << 20, "rs", 3, 2).getPolicy().getId()).isEqualTo(2);
  }

  @Test
  void refusesPoliciesThatItCannotStore() throws Exception {
    assertThat(addPolicy(3072, "rs", 3, 2).getErrorMsg()).contains("cellSize=3072");
    assertThat(addPolicy(1024, "rs", 14, 3).getErrorMsg()).contains("dataUnits=14");
    assertThat(addPolicy(1024, "xor", 2, 2).getErrorMsg()).contains("parityUnits=2");
    assertThat(addPolicy(1024, "other", 3, 2).getErrorMsg()).contains("codecName");
    for (int index = 1; index < 64; index++) {
      assertThat(addPolicy(2048 << (index / 8), "rs", 1 + index % 8, 1).getPolicy().getId())
          .isEqualTo(POLICY_ID + index);
    }
    assertThat(addPolicy(1024, "rs", 9, 1).getErrorMsg()).contains("No policy ID");
  }

  @Test
  void needsTheFeatureLevel() throws Exception {
    try (var upgrading = new NamespaceFixture()) {
      Map.of(
              "setErasureCodingPolicy",
              "src: '/' ecPolicyName: 'replication'",
              "enableErasureCodingPolicy",
              "ecPolicyName: 'RS-3-2-1024k'",
              "create",
              formatCreate("/file", 1, "ecPolicyName: 'RS-6-3-1024k'"))
          .forEach(
              (method, request) ->
                  assertThatThrownBy(() -> upgrading.callMethod(ROOT, method, request))
                      .hasMessageContaining("needs feature level 1"));
    }
  }

  @Test
  void readersSeeOnlyCompleteGroups() throws Exception {
    ExtendedBlockProto last = writeGroups("/cold/file", GROUP_SIZE, 1500);
    namespace.callMethod(ALICE, "fsync", "src: '/cold/file' client: 'alice' lastBlockLength: 1000");
    namespace.callMethod(ALICE, "abandonBlock", "src: '/cold/file' holder: 'alice' b {%s}", last);

    LocatedBlocksProto open = namespace.getLocations("/cold/file", 0, Long.MAX_VALUE);
    assertThat(open.getBlocksList()).containsExactly(open.getLastBlock());
    assertThat(open.getIsLastBlockComplete() && open.getUnderConstruction()).isTrue();
    assertThat(
            List.of(open.getFileLength(), namespace.getFileInfo("/cold/file").getFs().getLength()))
        .containsOnly(GROUP_SIZE);

    assertThat(completeFile("/cold/file", last)).isEqualTo(Outcomes.TRUE);
    LocatedBlocksProto closed = namespace.getLocations("/cold/file", GROUP_SIZE, 1);
    assertThat(closed.getBlocksList()).extracting(LocatedBlockProto::getB).containsExactly(last);
    assertThat(last.getBlockId()).isNegative();
    assertThat(closed.getEcPolicy().getId()).isEqualTo(POLICY_ID);
  }

  @Test
  void spaceCountsParityBlocksAndAFullOpenGroup() throws Exception {
    namespace.callMethod(
        ROOT,
        "setQuota",
        "path: '/cold' namespaceQuota: 100 storagespaceQuota: %d",
        15 * BLOCK_SIZE - 1);
    ExtendedBlockProto last = writeGroups("/cold/file", GROUP_SIZE, 1500);
    assertThat(getSummary("/cold").getSpaceConsumed()).isEqualTo(10 * BLOCK_SIZE);
    completeFile("/cold/file", last);
    long fileSpace = 5 * BLOCK_SIZE + 1500 + 2 * 1024;
    assertThat(getSummary("/cold").getSpaceConsumed()).isEqualTo(fileSpace);
    namespace.assertError(
        ErrorType.SPACE_QUOTA_EXCEEDED, () -> writeGroups("/cold/large", GROUP_SIZE, 1));
    namespace.callMethod(ALICE, "delete", "src: '/cold/large' recursive: false");

    completeFile("/cold/tail", writeGroups("/cold/tail", 10));
    namespace.callMethod(ALICE, "concat", "trg: '/cold/file' srcs: '/cold/tail'");
    assertThat(List.of(getSummary("/cold"), getSummary("/cold/file")))
        .extracting(ContentSummaryProto::getSpaceConsumed)
        .containsOnly(fileSpace + 30);
  }

  @Test
  void appendStartsANewGroupAndNothingRewritesOne() throws Exception {
    ExtendedBlockProto last = writeGroups("/cold/file", 1500);
    completeFile("/cold/file", last);
    setPolicy("/cold", "replication");
    namespace.writeFile(ALICE, "/cold/replicated", 5);

    namespace.assertError(ErrorType.UNSUPPORTED_OPERATION, ALICE, "append", WRITER);
    namespace.assertError(
        ErrorType.UNSUPPORTED_OPERATION, ALICE, "truncate", WRITER + "newLength: 0");
    namespace.assertError(
        ErrorType.HADOOP_ILLEGAL_ARGUMENT,
        ALICE,
        "concat",
        "trg: '/cold/file' srcs: '/cold/replicated'");
    assertThat(namespace.callMethod(ALICE, "setReplication", "src: '/cold/file' replication: 2"))
        .isEqualTo(Outcomes.FALSE);

    var response =
        AppendResponseProto.parseFrom(
            namespace.callMethod(
                ALICE, "append", WRITER + "flag: %d", CreateFlagProto.NEW_BLOCK_VALUE));
    assertThat(response.getBlock().getB()).isEqualTo(last);
    assertThat(response.getStat().getEcPolicy().getId()).isEqualTo(POLICY_ID);
    completeFile("/cold/file", namespace.addBlock(ALICE, "/cold/file", last, 7));
    assertThat(namespace.getLocations("/cold/file", 0, 2000).getBlocksList())
        .extracting(LocatedBlockProto::getOffset)
        .containsExactly(0L, 1500L);
  }

  @Test
  void snapshotKeepsPoliciesAndCompleteGroups() throws Exception {
    ExtendedBlockProto closed = writeGroups("/cold/a/closed", GROUP_SIZE, 1500);
    completeFile("/cold/a/closed", closed);
    ExtendedBlockProto open = writeGroups("/cold/a/open", GROUP_SIZE, 10);
    namespace.callMethod(ROOT, "allowSnapshot", "snapshotRoot: '/cold'");
    namespace.callMethod(ROOT, "createSnapshot", "snapshotRoot: '/cold' snapshotName: 's'");
    LocatedBlocksProto locations = namespace.getLocations("/cold/a/closed", 0, Long.MAX_VALUE);
    assertThat(
            namespace.getLocations("/cold/.snapshot/s/a/open", 0, Long.MAX_VALUE).getBlocksList())
        .extracting(group -> group.getB().getNumBytes())
        .containsExactly(GROUP_SIZE);

    completeFile("/cold/a/open", open);
    setPolicy("/cold", "replication");
    namespace.callMethod(ALICE, "delete", "src: '/cold/a' recursive: true");
    namespace.advanceSeconds(1);

    assertThat(getPolicyId("/cold/.snapshot/s/a")).isEqualTo(POLICY_ID);
    assertThat(namespace.getLocations("/cold/.snapshot/s/a/closed", 0, Long.MAX_VALUE))
        .isEqualTo(locations);
    assertThat(
            namespace.getLocations("/cold/.snapshot/s/a/open", 0, Long.MAX_VALUE).getBlocksList())
        .extracting(group -> group.getB().getNumBytes())
        .containsExactly(GROUP_SIZE);
    assertThat(getSummary("/cold").getSpaceConsumed()).isEqualTo(10 * BLOCK_SIZE + 1500 + 2 * 1024);
    namespace.callMethod(ROOT, "deleteSnapshot", "snapshotRoot: '/cold' snapshotName: 's'");
    namespace.advanceSeconds(2);
    assertThat(namespace.getView().getBlockCount()).isZero();
    assertThat(getSummary("/cold").getSpaceConsumed()).isZero();
  }

  @Test
  void clientWithoutErasureCodingCannotCloseAnUnreadableFile() throws Exception {
    assertThatThrownBy(() -> writeGroups("/cold/file", BLOCK_SIZE, 1))
        .hasMessageContaining("may not support erasure coding");
  }

  @Test
  void closeWaitsForReportsWhateverTheSetting() throws Exception {
    try (var other = new NamespaceFixture(NamespaceFixture.createOptions(false))) {
      other.setFeatureLevel(FeatureLevel.LATEST);
      other.callMethod(
          ALICE,
          "create",
          formatCreate("/file", 1, "ecPolicyName: 'RS-6-3-1024k'").replace("2048", "1048576"));
      ExtendedBlockProto group = other.addBlock(ALICE, "/file", null, 5);
      other.blocks.unreportedBlockIds.add(InternalIds.getRowId(group.getBlockId()));

      assertThat(
              other.callMethod(
                  ALICE, "complete", "src: '/file' clientName: 'alice' last {%s}", group))
          .isEqualTo(Outcomes.FALSE);
    }
  }

  @Test
  void writerGivesUpANodeAndAnotherClientRecoversTheGroup() throws Exception {
    ExtendedBlockProto group = writeGroups("/cold/file", 3072);
    LocatedBlockProto updated =
        UpdateBlockForPipelineResponseProto.parseFrom(
                namespace.callMethod(
                    ALICE, "updateBlockForPipeline", "block {%s} clientName: 'alice'", group))
            .getBlock();
    assertThat(updated.getBlockIndices().toByteArray()).containsExactly(0, 1, 2, 3, 4);
    assertThat(updated.getBlockTokensCount()).isEqualTo(5);
    String request =
        "clientName: 'alice' oldBlock {%s} newBlock {%s} ".formatted(group, updated.getB());

    assertThatThrownBy(
            () ->
                namespace.callMethod(ALICE, "updatePipeline", request + formatNodes(2, 1, 3, 4, 5)))
        .hasMessageContaining("newNodes[0]");
    namespace.callMethod(ALICE, "updatePipeline", request + formatNodes(1, 0, 3, 4, 5));
    var file = new Inode();
    long groupId = InternalIds.getRowId(group.getBlockId());
    assertThat(namespace.getView().readFileOfIncompleteBlock(groupId, file)).isTrue();
    long[] targetKeys = file.getConstruction().targetKeys();
    assertThat(LongStream.of(targetKeys).map(key -> key == 0 ? 0 : 1))
        .containsExactly(1L, 0L, 1L, 1L, 1L);
    assertThat(file.getLength()).isZero();

    namespace.callMethod(ROOT, "recoverLease", "src: '/cold/file' clientName: 'other'");
    namespace.blocks.recoveries.decisions.add(
        new RecoveryDecision(
            groupId,
            namespace.getView().getLastGenerationStamp(),
            RecoveryDecision.Action.CLOSE,
            3072,
            targetKeys));
    namespace.advanceSeconds(1);
    assertThat(namespace.isClosed("/cold/file")).isTrue();
    assertThat(getSummary("/cold").getSpaceConsumed()).isEqualTo(5 * 1024);
  }

  /** Number 0 is the client's placeholder. */
  private static String formatNodes(int... numbers) {
    return IntStream.of(numbers)
        .mapToObj(
            number ->
                "newNodes { ipAddr: '' hostName: '' datanodeUuid: 'node%d' xferPort: %d infoPort: 0 ipcPort: 0 }"
                    .formatted(number, number))
        .collect(Collectors.joining(" "));
  }
}
