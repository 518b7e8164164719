package io.qjfs.namespace.erasure;

import io.netty.buffer.ByteBuf;
import io.qjfs.common.FeatureLevel;
import io.qjfs.common.StripeLayout;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.request.Limits;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyProto;
import org.jspecify.annotations.Nullable;

/**
 * The erasure coding policies of files and directories. A policy code is {@link
 * StripeLayout#getCode}, {@link #REPLICATION} or {@link InodeExtension#NO_POLICY}.
 */
public final class Policies {
  /** Makes a directory's new files replicated, whatever the policy of its ancestors. */
  public static final int REPLICATION = 1;

  private static final String REPLICATION_NAME = "replication";

  private Policies() {}

  /** Returns null unless the policy is one of erasure coding. */
  public static @Nullable StripeLayout findLayout(int policy) {
    return StripeLayout.isStriped(policy) ? StripeLayout.fromCode(policy) : null;
  }

  /** Returns the layout of a file, or that of a directory's new files. */
  public static @Nullable StripeLayout findLayout(Inode inode, int inheritedPolicy) {
    return inode.isDirectory()
        ? findLayout(InodeExtension.resolvePolicy(inode.getExtension(), inheritedPolicy))
        : inode.getAttributes().getStripeLayout();
  }

  public static boolean isReplicationName(String name) {
    return name.equalsIgnoreCase(REPLICATION_NAME);
  }

  /** Returns the code of the policy that a directory or a new file may get under {@code name}. */
  public static int getEnabledPolicy(NamespaceView view, String name) throws RemoteError {
    if (isReplicationName(name)) {
      return REPLICATION;
    }
    checkFeatureLevel(view);
    PolicyTable.Policy policy = PolicyTable.readFrom(view).getPolicy(name);
    if (!policy.isEnabled()) {
      throw new RemoteError(
          ErrorType.HADOOP_ILLEGAL_ARGUMENT,
          "policy=" + name + " is not enabled. See 'hdfs ec -enablePolicy'.");
    }
    return policy.layout().getCode();
  }

  /** Returns the policy's name as a content summary states it. */
  public static String describePolicy(Inode inode, int inheritedPolicy) {
    StripeLayout layout = findLayout(inode, inheritedPolicy);
    if (layout != null) {
      return layout.getPolicyName();
    }
    if (!inode.isDirectory()) {
      return "Replicated";
    }
    return InodeExtension.resolvePolicy(inode.getExtension(), inheritedPolicy) == REPLICATION
        ? REPLICATION_NAME
        : "";
  }

  /** Appends an {@code ErasureCodingPolicyProto}. */
  public static void writePolicy(
      NamespaceView view, ByteBuf output, int fieldNumber, StripeLayout layout) {
    int start = ProtoWriter.beginMessage(output, fieldNumber);
    int systemId = layout.getSystemPolicyId();
    if (systemId != 0) {
      ProtoWriter.writeVarintField(output, ErasureCodingPolicyProto.ID_FIELD_NUMBER, systemId);
    } else {
      ProtoMessages.writeMessage(output, PolicyTable.getPolicy(view, layout).toMessage().build());
    }
    ProtoWriter.endMessage(output, start);
  }

  static void checkFeatureLevel(NamespaceView view) throws RemoteError {
    if (!view.getFeatureLevel().includes(FeatureLevel.NODE_ADMINISTRATION)) {
      throw new RemoteError(
          ErrorType.UNSUPPORTED_OPERATION,
          FeatureLevel.NODE_ADMINISTRATION.describeRequirement("Erasure coding"));
    }
  }

  public static String checkName(String name) throws RemoteError {
    Limits.checkIdentifier("ecPolicyName", name.length());
    return name;
  }
}
