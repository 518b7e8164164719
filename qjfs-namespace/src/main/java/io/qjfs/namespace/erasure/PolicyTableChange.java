package io.qjfs.namespace.erasure;

import static io.qjfs.protocol.wire.ProtoMessages.parseMessage;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Limits;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.chunk.StoredRecord;
import io.qjfs.store.edit.EditBuilder;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.AddErasureCodingPoliciesRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.AddErasureCodingPoliciesResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.DisableErasureCodingPolicyRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.EnableErasureCodingPolicyRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.ErasureCodingProtos.RemoveErasureCodingPolicyRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsProtos.ErasureCodingPolicyState;

/** A superuser's change of the {@link PolicyTable}. Files and directories keep their policies. */
final class PolicyTableChange extends GuardedChange {
  /** Keeps the response within the limit of an outcome. */
  private static final int MAX_ADDITION_COUNT = 64;

  @FunctionalInterface
  private interface TableEditor {
    /** Returns the outcome. */
    byte[] editTable(PolicyTable table) throws RemoteError;
  }

  private final Caller caller;
  private final String description;
  private final TableEditor editor;

  private PolicyTableChange(Caller caller, String description, TableEditor editor) {
    this.caller = caller;
    this.description = description;
    this.editor = editor;
  }

  static void registerMethods(MethodTable methods) {
    methods.registerChange("addErasureCodingPolicies", PolicyTableChange::parseAdditions);
    methods.registerChange(
        "enableErasureCodingPolicy",
        (caller, bytes) ->
            createStateChange(
                caller,
                parseMessage(EnableErasureCodingPolicyRequestProto.parser(), bytes)
                    .getEcPolicyName(),
                ErasureCodingPolicyState.ENABLED));
    methods.registerChange(
        "disableErasureCodingPolicy",
        (caller, bytes) ->
            createStateChange(
                caller,
                parseMessage(DisableErasureCodingPolicyRequestProto.parser(), bytes)
                    .getEcPolicyName(),
                ErasureCodingPolicyState.DISABLED));
    methods.registerChange(
        "removeErasureCodingPolicy",
        (caller, bytes) ->
            createStateChange(
                caller,
                parseMessage(RemoveErasureCodingPolicyRequestProto.parser(), bytes)
                    .getEcPolicyName(),
                ErasureCodingPolicyState.REMOVED));
  }

  private static Change createStateChange(
      Caller caller, String name, ErasureCodingPolicyState state) throws RemoteError {
    return new PolicyTableChange(
        caller,
        "policy=" + Policies.checkName(name),
        table -> {
          PolicyTable.Policy policy = table.getPolicy(name);
          if (state == ErasureCodingPolicyState.REMOVED
              && policy.layout().getSystemPolicyId() != 0) {
            throw new RemoteError(
                ErrorType.HADOOP_ILLEGAL_ARGUMENT,
                "A built-in policy cannot be removed: policy=" + name);
          }
          if (state != ErasureCodingPolicyState.DISABLED || policy.isEnabled()) {
            table.putPolicy(new PolicyTable.Policy(policy.id(), state, policy.layout()));
          }
          return Outcomes.EMPTY;
        });
  }

  private static Change parseAdditions(Caller caller, byte[] bytes) throws RemoteError {
    // A refusal repeats the requested policy.
    Limits.checkRange("requestBytes", bytes.length, 0, 64L * MAX_ADDITION_COUNT);
    var request = parseMessage(AddErasureCodingPoliciesRequestProto.parser(), bytes);
    Limits.checkRange("policyCount", request.getEcPoliciesCount(), 0, MAX_ADDITION_COUNT);
    return new PolicyTableChange(
        caller,
        "policyCount=" + request.getEcPoliciesCount(),
        table -> {
          var response = AddErasureCodingPoliciesResponseProto.newBuilder();
          for (ErasureCodingPolicyProto requested : request.getEcPoliciesList()) {
            var result = response.addResponsesBuilder();
            try {
              result
                  .setPolicy(table.addPolicy(PolicyTable.parseLayout(requested)).toMessage())
                  .setSucceed(true);
            } catch (IllegalArgumentException e) {
              result.setPolicy(requested).setSucceed(false).setErrorMsg(e.getMessage());
            }
          }
          return response.build().toByteArray();
        });
  }

  @Override
  public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit)
      throws RemoteError {
    context.checkSuperuser(caller);
    Policies.checkFeatureLevel(context.getView());
    PolicyTable table = PolicyTable.readFrom(context.getView());
    byte[] outcome = editor.editTable(table);
    StoredRecord record = table.toRecord();
    edit.putRecord(record.recordType(), record.key(), record.value());
    return outcome;
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription(description);
  }
}
