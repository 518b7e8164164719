package io.qjfs.namespace.token;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.token.BlockTokens;
import io.qjfs.blocks.wire.InternalIds;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.ClientMethod;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.file.AppendOutcome;
import io.qjfs.namespace.lease.LeaseHolder;
import io.qjfs.namespace.metadata.XattrMethods;
import io.qjfs.namespace.request.MessageFields;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.storage.BalancerMethods;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AddBlockResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.AppendResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetAdditionalDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetBlockLocationsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDataEncryptionKeyResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetLocatedFileInfoRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetLocatedFileInfoResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetServerDefaultsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.UpdateBlockForPipelineResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.AccessModeProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.HdfsFileStatusProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlockProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.LocatedBlocksProto;

/**
 * Wraps the methods that grant access to blocks. All other responses, such as listings, keep their
 * empty tokens. A token is signed when its response is sent, so no edit or outcome contains one.
 */
public final class BlockTokenMethods {
  private static final Set<Integer> BLOCK_LIST_FIELDS =
      Set.of(LocatedBlocksProto.BLOCKS_FIELD_NUMBER, LocatedBlocksProto.LASTBLOCK_FIELD_NUMBER);

  private final MethodTable methods;
  private final BlockTokens tokens;
  private final BlockService blocks;

  private BlockTokenMethods(MethodTable methods, BlockTokens tokens, BlockService blocks) {
    this.methods = methods;
    this.tokens = tokens;
    this.blocks = blocks;
  }

  public static void registerMethods(MethodTable methods, BlockTokens tokens, BlockService blocks) {
    new BlockTokenMethods(methods, tokens, blocks).wrapMethods();
  }

  private void wrapMethods() {
    wrapWriteMethod(
        "addBlock",
        AddBlockRequestProto.CLIENTNAME_FIELD_NUMBER,
        AddBlockResponseProto.BLOCK_FIELD_NUMBER);
    wrapWriteMethod(
        "append",
        AppendRequestProto.CLIENTNAME_FIELD_NUMBER,
        AppendResponseProto.BLOCK_FIELD_NUMBER);
    wrapWriteMethod(
        "updateBlockForPipeline",
        UpdateBlockForPipelineRequestProto.CLIENTNAME_FIELD_NUMBER,
        UpdateBlockForPipelineResponseProto.BLOCK_FIELD_NUMBER);
    wrapRead(
        "getAdditionalDatanode",
        AccessModeProto.COPY,
        List.of(Set.of(GetAdditionalDatanodeResponseProto.BLOCK_FIELD_NUMBER)));
    wrapRead(
        "getBlockLocations",
        AccessModeProto.READ,
        List.of(Set.of(GetBlockLocationsResponseProto.LOCATIONS_FIELD_NUMBER), BLOCK_LIST_FIELDS));
    wrapLocatedFileInfo();
    BalancerMethods.registerKeyExport(methods, tokens);
    if (tokens.isTransferEncrypted()) {
      enableTransferEncryption();
    }
  }

  private ClientMethod getMethod(String name) {
    return requireNonNull(methods.find(Protocols.CLIENT, name), name);
  }

  private void wrapWriteMethod(String name, int clientNameField, int blockField) {
    ChangeMethod method = (ChangeMethod) getMethod(name);
    var inserter =
        new BlockTokenInserter(tokens, AccessModeProto.WRITE, List.of(Set.of(blockField)));
    ChangeMethod.ReplyWriter replyWriter =
        (outcome, reader, reply) -> {
          int startIndex = reply.writerIndex();
          boolean isWritten = method.writeReply(outcome, reader, reply) && tokens.hasKeys();
          if (isWritten) {
            inserter.insertTokens(reply, startIndex);
          }
          return isWritten;
        };
    // Each token has a new expiry time, so a retry gets one only while its block is still leased.
    ChangeMethod.RetryPolicy retryPolicy =
        (view, caller, request, outcome) -> {
          byte[] clientName = new MessageFields(request, clientNameField).getBytes(clientNameField);
          return isBlockLeased(view, findBlockId(outcome, blockField), caller, clientName)
              ? replyWriter
              : method.replyWriter();
        };
    methods.register(
        Protocols.CLIENT, name, new ChangeMethod(method.requestParser(), replyWriter, retryPolicy));
  }

  private static boolean isBlockLeased(
      NamespaceView view, long blockId, Caller caller, byte[] clientName) {
    Inode file = new Inode();
    return blockId != 0
        && view.readFileOfIncompleteBlock(InternalIds.getRowId(blockId), file)
        && LeaseHolder.holdsLease(file, caller, clientName);
  }

  /** Returns 0 if the outcome has no block. */
  private static long findBlockId(byte[] outcome, int blockField) throws RemoteError {
    Outcomes.throwIfError(outcome);
    if (outcome[0] == Outcomes.ADD_BLOCK_FORMAT) {
      return Outcomes.openOutcome(outcome, Outcomes.ADD_BLOCK_FORMAT).readVarint();
    }
    MessageFields response = new MessageFields(AppendOutcome.getResponse(outcome), blockField);
    return !response.hasField(blockField)
        ? 0
        : parseMessage(LocatedBlockProto.parser(), response.getBytes(blockField))
            .getB()
            .getBlockId();
  }

  private void wrapRead(String name, AccessModeProto mode, List<Set<Integer>> path) {
    ReadMethod method = (ReadMethod) getMethod(name);
    methods.registerRead(name, addTokens(method, new BlockTokenInserter(tokens, mode, path)));
  }

  private ReadMethod addTokens(ReadMethod method, BlockTokenInserter inserter) {
    return (context, caller, request, reply) -> {
      context.waitUntil(tokens.hasKeys());
      int startIndex = reply.writerIndex();
      method.execute(context, caller, request, reply);
      inserter.insertTokens(reply, startIndex);
    };
  }

  /** Locations need only a traversal of the path, but tokens need read access to the file. */
  private void wrapLocatedFileInfo() {
    List<Set<Integer>> path =
        List.of(
            Set.of(GetLocatedFileInfoResponseProto.FS_FIELD_NUMBER),
            Set.of(HdfsFileStatusProto.LOCATIONS_FIELD_NUMBER),
            BLOCK_LIST_FIELDS);
    ReadMethod withoutTokens = (ReadMethod) getMethod("getLocatedFileInfo");
    ReadMethod withTokens =
        addTokens(withoutTokens, new BlockTokenInserter(tokens, AccessModeProto.READ, path));
    methods.registerRead(
        "getLocatedFileInfo",
        (context, caller, bytes, reply) -> {
          var request = parseMessage(GetLocatedFileInfoRequestProto.parser(), bytes);
          if (request.getNeedBlockToken()) {
            checkReadable(context, caller, bytes);
            withTokens.execute(context, caller, bytes, reply);
          } else {
            withoutTokens.execute(context, caller, bytes, reply);
          }
        });
  }

  /** Decodes the path as the wrapped method does, so that both address the same file. */
  private static void checkReadable(CallContext context, Caller caller, byte[] request)
      throws RemoteError {
    int pathField = GetLocatedFileInfoRequestProto.SRC_FIELD_NUMBER;
    var lookup = new PathLookup(caller, new MessageFields(request, pathField).getPath(pathField));
    Inode inode = lookup.findInode(context);
    if (inode != null && !inode.isDirectory()) {
      lookup.checkAccess(inode, Permissions.READ);
      XattrMethods.checkReadableBySuperuser(context, lookup, inode);
    }
  }

  private void enableTransferEncryption() {
    methods.registerRead(
        "getDataEncryptionKey",
        (context, _, _, reply) -> {
          context.waitUntil(tokens.hasKeys());
          writeMessage(
              reply,
              GetDataEncryptionKeyResponseProto.newBuilder()
                  .setDataEncryptionKey(tokens.createEncryptionKey(blocks.getBlockPoolId()))
                  .build());
        });
    ReadMethod getDefaults = (ReadMethod) getMethod("getServerDefaults");
    methods.registerRead(
        "getServerDefaults",
        (context, caller, request, reply) -> {
          ByteBuf defaults = Unpooled.buffer();
          getDefaults.execute(context, caller, request, defaults);
          var response =
              parseMessage(GetServerDefaultsResponseProto.parser(), ByteBufUtil.getBytes(defaults))
                  .toBuilder();
          response.getServerDefaultsBuilder().setEncryptDataTransfer(true);
          writeMessage(reply, response.build());
        });
  }
}
