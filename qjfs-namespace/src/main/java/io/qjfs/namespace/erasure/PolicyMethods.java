package io.qjfs.namespace.erasure;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;
import static io.qjfs.protocol.wire.ProtoMessages.writeMessage;

import io.netty.buffer.ByteBuf;
import io.qjfs.blocks.BlockService;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.access.PathChange;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.GetECTopologyResultForPoliciesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.GetECTopologyResultForPoliciesResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.GetErasureCodingCodecsResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.GetErasureCodingPoliciesResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.GetErasureCodingPolicyRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.GetErasureCodingPolicyResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.SetErasureCodingPolicyRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.UnsetErasureCodingPolicyRequestProto;

/** The methods of {@code hdfs ec}. */
public final class PolicyMethods {
  private static final int MAX_POLICIES_PER_REQUEST = 128;

  private final BlockService blocks;

  public PolicyMethods(BlockService blocks) {
    this.blocks = blocks;
  }

  public void registerMethods(MethodTable methods) {
    methods.registerChange("setErasureCodingPolicy", PolicyMethods::parseSetPolicy);
    methods.registerChange("unsetErasureCodingPolicy", PolicyMethods::parseUnsetPolicy);
    PolicyTableChange.registerMethods(methods);
    methods.registerRead("getErasureCodingPolicy", PolicyMethods::getPolicy);
    methods.registerRead(
        "getErasureCodingPolicies", (context, _, _, reply) -> listPolicies(context, reply));
    methods.registerRead("getErasureCodingCodecs", (_, _, _, reply) -> listCodecs(reply));
    methods.register(
        Protocols.CLIENT, "getECTopologyResultForPolicies", (AsyncMethod) this::checkTopology);
  }

  private static Change parseSetPolicy(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(SetErasureCodingPolicyRequestProto.parser(), bytes);
    String name =
        request.hasEcPolicyName()
            ? Policies.checkName(request.getEcPolicyName())
            : PolicyTable.DEFAULT_LAYOUT.getPolicyName();
    return PathChange.fromPlanner(
        caller,
        request.getSrcBytes(),
        "policy=" + name,
        (context, lookup, edit) -> {
          Policies.checkFeatureLevel(context.getView());
          int policy = Policies.getEnabledPolicy(context.getView(), name);
          Inode directory = getWritableDirectory(context, lookup);
          edit.setExtension(
              directory,
              InodeExtension.fromBytes(directory.getExtension()).withPolicy(policy).toBytes());
          return Outcomes.EMPTY;
        });
  }

  private static Change parseUnsetPolicy(Caller caller, byte[] bytes) throws RemoteError {
    var request = parseMessage(UnsetErasureCodingPolicyRequestProto.parser(), bytes);
    return PathChange.fromPlanner(
        caller,
        request.getSrcBytes(),
        null,
        (context, lookup, edit) -> {
          Inode directory = getWritableDirectory(context, lookup);
          InodeExtension extension = InodeExtension.fromBytes(directory.getExtension());
          if (extension.policy() == InodeExtension.NO_POLICY) {
            throw new RemoteError(
                ErrorType.NO_EC_POLICY_SET,
                lookup.getPath() + " has no erasure coding policy of its own");
          }
          edit.setExtension(directory, extension.withPolicy(InodeExtension.NO_POLICY).toBytes());
          return Outcomes.EMPTY;
        });
  }

  private static Inode getWritableDirectory(CallContext context, PathLookup lookup)
      throws RemoteError {
    Inode inode = lookup.getInode(context, Permissions.WRITE);
    if (!inode.isDirectory()) {
      throw new RemoteError(
          ErrorType.IO,
          "The erasure coding policy of a file cannot change: path=" + lookup.getPath());
    }
    return inode;
  }

  private static void getPolicy(CallContext context, Caller caller, byte[] bytes, ByteBuf reply)
      throws RemoteError {
    var lookup =
        new PathLookup(
            caller, parseMessage(GetErasureCodingPolicyRequestProto.parser(), bytes).getSrcBytes());
    Inode inode = lookup.getInode(context, Permissions.READ);
    StripeLayout layout = Policies.findLayout(inode, lookup.getInheritedPolicy());
    if (layout != null) {
      Policies.writePolicy(
          context.getView(),
          reply,
          GetErasureCodingPolicyResponseProto.ECPOLICY_FIELD_NUMBER,
          layout);
    }
  }

  private static void listPolicies(CallContext context, ByteBuf reply) {
    var response = GetErasureCodingPoliciesResponseProto.newBuilder();
    PolicyTable.readFrom(context.getView())
        .listPolicies()
        .forEach(policy -> response.addEcPolicies(policy.toMessage().setState(policy.state())));
    writeMessage(reply, response.build());
  }

  /** Lists the coders of Apache's clients and DataNodes, which do all coding. */
  private static void listCodecs(ByteBuf reply) {
    var response = GetErasureCodingCodecsResponseProto.newBuilder();
    for (StripeLayout.Codec codec : StripeLayout.Codec.values()) {
      String name = codec.getName();
      response
          .addCodecBuilder()
          .setCodec(name)
          .setCoders(
              (codec == StripeLayout.Codec.RS_LEGACY ? "" : name + "_native, ") + name + "_java");
    }
    writeMessage(reply, response.build());
  }

  /** Leaves the event loop, because it lists every storage node. */
  private CompletableFuture<byte[]> checkTopology(CallContext context, Caller caller, byte[] bytes)
      throws RemoteError {
    var request = parseMessage(GetECTopologyResultForPoliciesRequestProto.parser(), bytes);
    context.checkSuperuser(caller);
    Limits.checkRange("policyCount", request.getPoliciesCount(), 0, MAX_POLICIES_PER_REQUEST);
    PolicyTable table = PolicyTable.readFrom(context.getView());
    List<StripeLayout> layouts =
        new ArrayList<>(request.getPoliciesCount() == 0 ? table.listEnabledLayouts() : List.of());
    for (String name : request.getPoliciesList()) {
      if (!Policies.isReplicationName(Policies.checkName(name))) {
        layouts.add(table.getPolicy(name).layout());
      }
    }
    return CompletableFuture.supplyAsync(
        () ->
            GetECTopologyResultForPoliciesResponseProto.newBuilder()
                .setResponse(TopologyCheck.checkTopology(layouts, blocks.getNodeReports(true)))
                .build()
                .toByteArray());
  }
}
