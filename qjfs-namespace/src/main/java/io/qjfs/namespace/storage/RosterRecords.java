package io.qjfs.namespace.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.node.NodeAdministration;
import io.qjfs.blocks.node.NodeRoster;
import io.qjfs.blocks.node.NodeRoster.KnownNode;
import io.qjfs.blocks.node.NodeRoster.Rule;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.DatanodeInfoProto;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;

/** The store records of the {@link NodeRoster}. Another layout needs other record types. */
final class RosterRecords {
  /** One record, whose value is the version. */
  private static final RecordType VERSION_RECORD_TYPE = RecordType.SETTING;

  private static final byte[] VERSION_KEY = "nodeRoster".getBytes(UTF_8);

  /**
   * The key is the node key. The value is the completed rule ID and a {@code DatanodeInfoProto}.
   */
  private static final RecordType NODE_RECORD_TYPE = RecordType.ROSTER_NODE;

  /** The key is the address. The value is the rule's ID and end time. */
  private static final RecordType RULE_RECORD_TYPE = RecordType.EXCLUDE_RULE;

  private RosterRecords() {}

  static long readVersion(NamespaceView view) {
    byte[] value = view.getRecord(VERSION_RECORD_TYPE, VERSION_KEY);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  static NodeRoster readRoster(NamespaceView view) {
    Map<String, Rule> rules = new HashMap<>();
    view.forEachRecord(
        RULE_RECORD_TYPE,
        (key, value) -> {
          ByteBuffer fields = ByteBuffer.wrap(value);
          rules.put(new String(key, UTF_8), new Rule(fields.getLong(), fields.getLong()));
        });
    Map<Long, KnownNode> nodes = new HashMap<>();
    view.forEachRecord(
        NODE_RECORD_TYPE,
        (key, value) -> nodes.put(ByteBuffer.wrap(key).getLong(), decodeNode(value)));
    return new NodeRoster(readVersion(view), rules, nodes);
  }

  private static KnownNode decodeNode(byte[] value) {
    ByteBuffer fields = ByteBuffer.wrap(value);
    long completedRuleId = fields.getLong();
    try {
      return new KnownNode(DatanodeInfoProto.parseFrom(fields), completedRuleId);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Invalid record: recordType=" + NODE_RECORD_TYPE, e);
    }
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  /**
   * Has no effect on another version than its own, so a repeated change cannot undo a later one.
   */
  record UpdateChange(
      NodeAdministration.RosterUpdate nodes,
      Map<String, Rule> storedRules,
      List<String> removedAddresses)
      implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      if (readVersion(context.getView()) != nodes.baseVersion()) {
        return Outcomes.EMPTY;
      }
      edit.putRecord(VERSION_RECORD_TYPE, VERSION_KEY, encodeLong(nodes.baseVersion() + 1));
      nodes
          .storedNodes()
          .forEach(
              (key, node) -> {
                byte[] info = node.info().toByteArray();
                ByteBuffer value = ByteBuffer.allocate(Long.BYTES + info.length);
                edit.putRecord(
                    NODE_RECORD_TYPE,
                    encodeLong(key),
                    value.putLong(node.completedRuleId()).put(info).array());
              });
      nodes.removedKeys().forEach(key -> edit.removeRecord(NODE_RECORD_TYPE, encodeLong(key)));
      storedRules.forEach(
          (address, rule) -> {
            ByteBuffer value =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(rule.id()).putLong(rule.endMillis());
            edit.putRecord(RULE_RECORD_TYPE, address.getBytes(UTF_8), value.array());
          });
      removedAddresses.forEach(
          address -> edit.removeRecord(RULE_RECORD_TYPE, address.getBytes(UTF_8)));
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("storage node states");
    }
  }
}
