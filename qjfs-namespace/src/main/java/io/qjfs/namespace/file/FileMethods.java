package io.qjfs.namespace.file;

import io.qjfs.blocks.BlockService;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.directory.InodeCreator;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.lease.RollbackRepair;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.protocol.wire.Protocols;

/** The methods that open a file, add or remove its blocks, and close it. */
public record FileMethods(
    NamespaceOptions options,
    BlockService blocks,
    InodeCreator inodeCreator,
    LeaseRecovery leaseRecovery,
    ReplicaWaits replicaWaits,
    RollbackRepair rollbackRepair) {
  public void registerMethods(MethodTable methods) {
    methods.register(
        Protocols.CLIENT,
        "create",
        new ChangeMethod(
            (caller, bytes) ->
                new CreateChange(options, inodeCreator, leaseRecovery, caller, bytes),
            CreateChange::writeReply));
    methods.register(
        Protocols.CLIENT,
        "addBlock",
        new ChangeMethod(
            (caller, bytes) -> new AddBlockChange(blocks, caller, bytes),
            (outcome, reader, reply) -> AddBlockChange.writeReply(blocks, outcome, reader, reply)));
    methods.registerChange(
        "complete",
        (caller, bytes) ->
            new CompleteChange(blocks, replicaWaits, options.closeWaitsForReport(), caller, bytes));
    methods.register(
        Protocols.CLIENT,
        "append",
        new ChangeMethod(
            (caller, bytes) ->
                new AppendChange(
                    blocks, replicaWaits, leaseRecovery, rollbackRepair, caller, bytes),
            (outcome, reader, reply) -> AppendOutcome.writeReply(blocks, outcome, reader, reply)));
    methods.registerChange(
        "truncate",
        (caller, bytes) ->
            new TruncateChange(blocks, replicaWaits, leaseRecovery, rollbackRepair, caller, bytes));
    methods.registerChange(
        "concat", (caller, bytes) -> new ConcatChange(rollbackRepair, caller, bytes));
  }
}
