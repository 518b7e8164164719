package io.qjfs.namespace.token;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static io.qjfs.namespace.NamespaceFixture.TIME_MILLIS;
import static org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto.COPY;
import static org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto.READ;
import static org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.token.BlockKeyRing;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.common.FeatureLevel;
import io.qjfs.namespace.FakeBlockService;
import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.request.NotReadyException;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ExtendedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.apache.hadoop.thirdparty.protobuf.DynamicMessage;
import org.apache.hadoop.thirdparty.protobuf.Message;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which responses carry tokens. The system tests show that DataNodes accept their encoding. */
class BlockTokenMethodsTest {
  private static final Duration LIFETIME = Duration.ofSeconds(10);
  private static final String WHOLE_FILE = "src: '/file' offset: 0 length: 1000";
  private static final String WITH_TOKENS = "src: '/file' needBlockToken: true";

  @AutoClose private final NamespaceFixture fixture = new NamespaceFixture();
  private long timeMillis = TIME_MILLIS;
  private final InstantSource clock = () -> Instant.ofEpochMilli(timeMillis);
  private final BlockTokens tokens = new BlockTokens(LIFETIME, false, clock);
  private final BlockKeyRotation rotation = new BlockKeyRotation(LIFETIME.toMillis(), clock);
  private ExtendedBlockProto lastBlock;

  @BeforeEach
  void writePrivateFile() throws Exception {
    BlockTokenMethods.registerMethods(fixture.methods, tokens, fixture.blocks);
    fixture.methods.addBackgroundTask(rotation);
    advanceTime(0);
    lastBlock = fixture.writeFile(ALICE, "/file", 100, 50);
    fixture.callMethod(ALICE, "setPermission", "src: '/file' permission { perm: 0600 }");
  }

  private BlockKeyRing advanceTime(long millis) throws RemoteError {
    timeMillis += millis;
    fixture.runBackgroundChanges(millis, 0);
    BlockKeyRing keys = BlockKeyRotation.findKeys(fixture.getView());
    tokens.setKeys(keys);
    return keys;
  }

  /** Returns every located block of the response, at any depth. */
  private List<LocatedBlockProto> getBlocks(
      Caller caller, String method, String format, Object... arguments) throws Exception {
    return findBlocks(
            DynamicMessage.parseFrom(
                NamespaceFixture.getDescriptor(method).getOutputType(),
                fixture.callMethod(caller, method, format, arguments)))
        .toList();
  }

  private static Stream<LocatedBlockProto> findBlocks(Object value) {
    return switch (value) {
      case List<?> list -> list.stream().flatMap(BlockTokenMethodsTest::findBlocks);
      case Message message ->
          message.getDescriptorForType().equals(LocatedBlockProto.getDescriptor())
              ? Stream.of(LocatedBlockProto.newBuilder().mergeFrom(message).build())
              : findBlocks(List.copyOf(message.getAllFields().values()));
      default -> Stream.empty();
    };
  }

  private void assertTokens(AccessModeProto mode, int blockCount, List<LocatedBlockProto> blocks)
      throws RemoteError {
    assertThat(blocks).hasSize(blockCount);
    for (LocatedBlockProto block : blocks) {
      assertThat(block.getBlockToken())
          .isEqualTo(tokens.createToken(FakeBlockService.POOL_ID, block.getB().getBlockId(), mode));
    }
  }

  @Test
  void givesReadTokensOnlyToReaders() throws Exception {
    assertTokens(READ, 3, getBlocks(ALICE, "getBlockLocations", WHOLE_FILE));
    assertTokens(READ, 3, getBlocks(ALICE, "getLocatedFileInfo", WITH_TOKENS));
    fixture.assertError(ErrorType.ACCESS_CONTROL, BOB, "getBlockLocations", WHOLE_FILE);
    fixture.assertError(ErrorType.ACCESS_CONTROL, BOB, "getLocatedFileInfo", WITH_TOKENS);

    assertTokens(READ, 3, getBlocks(ROOT, "getLocatedFileInfo", WITH_TOKENS));
    fixture.callMethod(
        ALICE,
        "setXAttr",
        "src: '/file' xAttr { namespace: SECURITY name: 'hdfs.unreadable.by.superuser' } flag: 1");
    fixture.assertError(ErrorType.ACCESS_CONTROL, ROOT, "getLocatedFileInfo", WITH_TOKENS);
  }

  @Test
  void givesATokenForEachInternalBlockOfAGroup() throws Exception {
    fixture.setFeatureLevel(FeatureLevel.LATEST);
    String writer = "src: '/striped' clientName: 'alice' ";
    fixture.callMethod(
        ALICE,
        "create",
        writer
            + "masked { perm: 0600 } createFlag: 1 createParent: true replication: 1 blockSize:"
            + " 1048576 ecPolicyName: 'RS-6-3-1024k'");
    LocatedBlockProto group = getBlocks(ALICE, "addBlock", writer).getFirst();
    LocatedBlockProto updated =
        getBlocks(ALICE, "updateBlockForPipeline", "block {%s} clientName: 'alice'", group.getB())
            .getFirst();

    assertThat(group.getBlockTokensList())
        .doesNotHaveDuplicates()
        .hasSize(9)
        .isEqualTo(updated.getBlockTokensList());
    for (int index = 0; index < 9; index++) {
      assertThat(group.getBlockTokens(index))
          .isEqualTo(
              tokens.createToken(
                  FakeBlockService.POOL_ID, group.getB().getBlockId() + index, WRITE));
    }
  }

  @Test
  void listsLocationsWithoutTokens() throws Exception {
    for (List<LocatedBlockProto> blocks :
        List.of(
            getBlocks(BOB, "getLocatedFileInfo", "src: '/file'"),
            getBlocks(BOB, "getListing", "src: '/' startAfter: '' needLocation: true"))) {
      assertThat(blocks)
          .hasSize(3)
          .allMatch(block -> block.getBlockToken().getPassword().isEmpty());
    }
  }

  @Test
  void givesWritersTokensForTheirPipeline() throws Exception {
    String writer = "src: '/file' clientName: 'alice' ";
    assertTokens(WRITE, 1, getBlocks(ALICE, "append", writer));
    assertTokens(
        WRITE,
        1,
        getBlocks(ALICE, "updateBlockForPipeline", "block {%s} clientName: 'alice'", lastBlock));
    assertTokens(
        COPY,
        1,
        getBlocks(
            ALICE, "getAdditionalDatanode", writer + "blk {%s} numAdditionalNodes: 1", lastBlock));
    assertTokens(WRITE, 1, getBlocks(ALICE, "addBlock", writer + "previous {%s}", lastBlock));
  }

  @Test
  void givesARetryATokenOnlyWhileItsCallerLeasesTheBlock() throws Exception {
    String append = "src: '/file' clientName: 'alice'";
    byte[] request = NamespaceFixture.encodeRequest("append", append);
    var response =
        AppendResponseProto.parseFrom(fixture.callMethod(ALICE, "append", append)).toBuilder();
    response.getBlockBuilder().getBlockTokenBuilder().setPassword(ByteString.EMPTY);
    byte[] outcome = response.build().toByteArray();
    assertTokens(WRITE, 1, List.of(repeatAppend(request, outcome)));

    fixture.callMethod(ALICE, "complete", append + " last {%s}", lastBlock);
    assertThat(repeatAppend(request, outcome)).isEqualTo(response.getBlock());
    fixture.callMethod(ROOT, "append", append);
    assertThat(repeatAppend(request, outcome)).isEqualTo(response.getBlock());
  }

  private LocatedBlockProto repeatAppend(byte[] request, byte[] outcome) throws Exception {
    ByteBuf reply = Unpooled.buffer();
    ((ChangeMethod) fixture.methods.find(Protocols.CLIENT, "append"))
        .retryPolicy()
        .selectWriter(fixture.getView(), ALICE, request, outcome)
        .writeReply(outcome, /* reader= */ null, reply);
    return AppendResponseProto.parseFrom(reply.nioBuffer()).getBlock();
  }

  @Test
  void rollsKeysOncePerLifetime() throws Exception {
    BlockKeyRing first = advanceTime(0);
    assertThat(advanceTime(LIFETIME.toMillis() - 1)).isEqualTo(first);

    BlockKeyRing second = advanceTime(1);
    assertThat(second.previous()).isEqualTo(first.current());
    assertThat(second.current()).isEqualTo(first.next());
    assertThat(second.next()).isNotIn(first.previous(), first.current(), first.next());

    // The same change again, as if it had been collected before the roll was committed.
    fixture.commitChange("fsync", rotation);
    assertThat(advanceTime(0)).isEqualTo(second);

    assertThat(advanceTime(5 * LIFETIME.toMillis()).current()).isEqualTo(second.next());
  }

  @Test
  void holdsReadsUntilTheFirstKeysAreCommitted() {
    tokens.setKeys(null);
    byte[] request = NamespaceFixture.encodeRequest("getBlockLocations", WHOLE_FILE);
    assertThatThrownBy(() -> fixture.callMethod(ALICE, "getBlockLocations", request, true))
        .isInstanceOf(NotReadyException.class);
    fixture.assertError(ErrorType.RETRIABLE, ALICE, "getBlockLocations", WHOLE_FILE);
  }
}
