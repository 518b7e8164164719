package io.qjfs.blocks.node;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeIDProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto.AdminState;
import org.jspecify.annotations.Nullable;

/**
 * One committed version of the known storage nodes and of the rules that take nodes out of service.
 *
 * @param version increases with each change
 * @param rules by the result of {@link #formatAddress}
 * @param knownNodes by node key
 */
public record NodeRoster(long version, Map<String, Rule> rules, Map<Long, KnownNode> knownNodes) {
  public static final NodeRoster EMPTY = new NodeRoster(0, Map.of(), Map.of());
  public static final int ANY_PORT = 0;
  public static final long NO_RULE_ID = 0;

  /** The end time of a rule that decommissions. */
  public static final long NO_END = -1;

  /**
   * A request for decommissioning or maintenance.
   *
   * @param id the version that added the rule, so that no earlier completion applies to it
   * @param endMillis the wall clock time at which a maintenance ends, or {@link #NO_END}
   */
  public record Rule(long id, long endMillis) {
    public boolean isMaintenance() {
      return endMillis != NO_END;
    }
  }

  /**
   * A node that has registered.
   *
   * @param completedRuleId the rule for which its blocks have enough other replicas, or {@link
   *     #NO_RULE_ID}
   */
  public record KnownNode(DatanodeInfoProto info, long completedRuleId) {}

  /** Returns false until the cluster has reached the feature level that includes the roster. */
  public boolean isJournaled() {
    return version > 0;
  }

  public static String formatAddress(String host, int port) {
    return host.toLowerCase(Locale.ROOT) + ":" + port;
  }

  /** Returns the node's rule. One with a port takes precedence. */
  public @Nullable Rule findRule(DatanodeIDProto id) {
    if (rules.isEmpty()) {
      return null;
    }
    for (int port : new int[] {id.getXferPort(), ANY_PORT}) {
      for (String host : List.of(id.getIpAddr(), id.getHostName())) {
        Rule rule = rules.get(formatAddress(host, port));
        if (rule != null) {
          return rule;
        }
      }
    }
    return null;
  }

  AdminState getAdminState(long nodeKey, DatanodeIDProto id) {
    Rule rule = findRule(id);
    if (rule == null) {
      return AdminState.NORMAL;
    }
    KnownNode node = knownNodes.get(nodeKey);
    if (node != null && node.completedRuleId() == rule.id()) {
      return rule.isMaintenance() ? AdminState.IN_MAINTENANCE : AdminState.DECOMMISSIONED;
    }
    return rule.isMaintenance()
        ? AdminState.ENTERING_MAINTENANCE
        : AdminState.DECOMMISSION_INPROGRESS;
  }
}
