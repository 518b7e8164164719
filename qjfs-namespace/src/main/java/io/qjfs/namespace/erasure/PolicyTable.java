package io.qjfs.namespace.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.common.StripeLayout;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.chunk.StoredRecord;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ECSchemaProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyState;
import org.jspecify.annotations.Nullable;

/**
 * The IDs and states of a cluster's erasure coding policies. A removed policy stays in the table,
 * because files may have it. The record has four bytes for each: ID, state and layout code.
 */
public final class PolicyTable {
  public static final StripeLayout DEFAULT_LAYOUT = StripeLayout.RS_6_3;

  private static final byte[] RECORD_KEY = "erasureCodingPolicies".getBytes(UTF_8);
  private static final int ENTRY_BYTES = 4;
  private static final int FIRST_USER_ID = 64;
  private static final int LAST_USER_ID = 127;

  public record Policy(int id, ErasureCodingPolicyState state, StripeLayout layout) {
    boolean isEnabled() {
      return state == ErasureCodingPolicyState.ENABLED;
    }

    /** Clients know a built-in policy by its ID. */
    ErasureCodingPolicyProto.Builder toMessage() {
      var message = ErasureCodingPolicyProto.newBuilder().setId(id);
      if (id >= FIRST_USER_ID) {
        message
            .setName(layout.getPolicyName())
            .setCellSize(layout.cellSize())
            .getSchemaBuilder()
            .setCodecName(layout.codec().getName())
            .setDataUnits(layout.dataUnits())
            .setParityUnits(layout.parityUnits());
      }
      return message;
    }
  }

  private final Map<String, Policy> policiesByName = new TreeMap<>();

  /** Creates the table of a new cluster. */
  public PolicyTable() {
    for (StripeLayout layout : StripeLayout.SYSTEM_LAYOUTS) {
      putPolicy(
          new Policy(
              layout.getSystemPolicyId(),
              layout.equals(DEFAULT_LAYOUT)
                  ? ErasureCodingPolicyState.ENABLED
                  : ErasureCodingPolicyState.DISABLED,
              layout));
    }
  }

  static PolicyTable readFrom(NamespaceView view) {
    var table = new PolicyTable();
    for (ByteBuffer input = readRecord(view); input.hasRemaining(); ) {
      table.putPolicy(readPolicy(input));
    }
    return table;
  }

  /** Returns the policy of a stored layout, without building the table. */
  static Policy getPolicy(NamespaceView view, StripeLayout layout) {
    for (ByteBuffer input = readRecord(view); input.hasRemaining(); ) {
      Policy policy = readPolicy(input);
      if (policy.layout.equals(layout)) {
        return policy;
      }
    }
    throw new IllegalStateException("The table lacks policy=" + layout.getPolicyName());
  }

  private static ByteBuffer readRecord(NamespaceView view) {
    return ByteBuffer.wrap(
        Objects.requireNonNullElse(view.getRecord(RecordType.SETTING, RECORD_KEY), new byte[0]));
  }

  private static Policy readPolicy(ByteBuffer input) {
    return new Policy(
        input.get(),
        ErasureCodingPolicyState.forNumber(input.get()),
        StripeLayout.fromCode(input.getChar()));
  }

  /** Throws an {@code IllegalArgumentException} that says why qjfs cannot store the policy. */
  public static StripeLayout parseLayout(ErasureCodingPolicyProto policy) {
    if (!policy.hasSchema()) {
      return StripeLayout.SYSTEM_LAYOUTS.stream()
          .filter(layout -> layout.getSystemPolicyId() == policy.getId())
          .findAny()
          .orElseThrow(
              () -> new IllegalArgumentException("The policy has no schema: id=" + policy.getId()));
    }
    ECSchemaProto schema = policy.getSchema();
    if (schema.getOptionsCount() > 0) {
      throw new IllegalArgumentException(
          "qjfs supports no schema options: optionCount=" + schema.getOptionsCount());
    }
    StripeLayout.Codec codec =
        Arrays.stream(StripeLayout.Codec.values())
            .filter(each -> each.getName().equals(schema.getCodecName()))
            .findAny()
            .orElseThrow(
                () -> new IllegalArgumentException("codecName is not rs, rs-legacy or xor"));
    return new StripeLayout(
        codec, schema.getDataUnits(), schema.getParityUnits(), policy.getCellSize());
  }

  public StoredRecord toRecord() {
    ByteBuffer value = ByteBuffer.allocate(policiesByName.size() * ENTRY_BYTES);
    listPolicies()
        .forEach(
            policy ->
                value
                    .put((byte) policy.id)
                    .put((byte) policy.state.getNumber())
                    .putChar((char) policy.layout.getCode()));
    return new StoredRecord(RecordType.SETTING, RECORD_KEY, value.array());
  }

  /** Returns the policies in the order of their names. */
  public Collection<Policy> listPolicies() {
    return policiesByName.values();
  }

  List<StripeLayout> listEnabledLayouts() {
    return listPolicies().stream().filter(Policy::isEnabled).map(Policy::layout).toList();
  }

  public @Nullable Policy findPolicy(String name) {
    return policiesByName.get(name);
  }

  Policy getPolicy(String name) throws RemoteError {
    Policy policy = findPolicy(name);
    if (policy == null) {
      throw new RemoteError(
          ErrorType.HADOOP_ILLEGAL_ARGUMENT,
          "policy=%s is not among the erasure coding policies %s"
              .formatted(name, policiesByName.keySet()));
    }
    return policy;
  }

  public void putPolicy(Policy policy) {
    policiesByName.put(policy.layout.getPolicyName(), policy);
  }

  /**
   * Returns the existing or a new, disabled policy. Throws an {@code IllegalArgumentException} if
   * no ID is left.
   */
  Policy addPolicy(StripeLayout layout) {
    int id =
        Math.max(
            FIRST_USER_ID, listPolicies().stream().mapToInt(Policy::id).max().orElseThrow() + 1);
    if (id > LAST_USER_ID && findPolicy(layout.getPolicyName()) == null) {
      throw new IllegalArgumentException("No policy ID is left: lastId=" + LAST_USER_ID);
    }
    return policiesByName.computeIfAbsent(
        layout.getPolicyName(), _ -> new Policy(id, ErasureCodingPolicyState.DISABLED, layout));
  }
}
