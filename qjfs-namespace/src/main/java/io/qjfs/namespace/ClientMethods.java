package io.qjfs.namespace;

import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.format.GenerationStamps;
import io.qjfs.namespace.accesstime.AccessRecorder;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ClientMethod;
import io.qjfs.namespace.call.MethodTable;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.directory.DirectoryMethods;
import io.qjfs.namespace.directory.FreeRate;
import io.qjfs.namespace.directory.InodeCreator;
import io.qjfs.namespace.directory.TrashEmptier;
import io.qjfs.namespace.erasure.PolicyMethods;
import io.qjfs.namespace.file.FileMethods;
import io.qjfs.namespace.file.WritePipelineMethods;
import io.qjfs.namespace.lease.LeaseMethods;
import io.qjfs.namespace.lease.LeaseMonitor;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.lease.LeaseTimers;
import io.qjfs.namespace.lease.RetainedBlockRecovery;
import io.qjfs.namespace.lease.RollbackRepair;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.metadata.AclMethods;
import io.qjfs.namespace.metadata.AttributeMethods;
import io.qjfs.namespace.metadata.FeatureQueries;
import io.qjfs.namespace.metadata.QuotaMethods;
import io.qjfs.namespace.metadata.XattrMethods;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.snapshot.DiffMethods;
import io.qjfs.namespace.snapshot.SnapshotListings;
import io.qjfs.namespace.snapshot.SnapshotMethods;
import io.qjfs.namespace.status.ClusterMethods;
import io.qjfs.namespace.status.CorruptFileListing;
import io.qjfs.namespace.status.OpenFileListing;
import io.qjfs.namespace.status.SafeModeMethods;
import io.qjfs.namespace.status.StatusMethods;
import io.qjfs.namespace.storage.BalancerMethods;
import io.qjfs.namespace.storage.ExclusionRecords;
import io.qjfs.namespace.storage.NodeAddressExpiry;
import io.qjfs.namespace.storage.ProcessRecordExpiry;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.namespace.subtree.SubtreeChecker;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.hadoop.ha.proto.HAServiceProtocolProtos.HAServiceStateProto;
import org.jspecify.annotations.Nullable;

/** Creates all client methods of a namespace server, and the soft state that they share. */
public final class ClientMethods extends MethodTable {
  private final NamespaceOptions options;
  private final BlockService blocks;
  private final MemoryAdmission admission;
  private final LeaseTimers leaseTimers = new LeaseTimers();
  private final AccessChangeLog accessChanges = new AccessChangeLog();
  private final FreeRate freeRate = new FreeRate();
  private final AccessRecorder accessRecorder = new AccessRecorder();

  /**
   * Creates the table.
   *
   * @param saveCheckpoint starts a checkpoint for {@code saveNamespace}; must not block
   */
  public ClientMethods(
      NamespaceOptions options,
      BlockService blocks,
      MemoryAdmission admission,
      Supplier<CompletableFuture<?>> saveCheckpoint) {
    this.options = options;
    this.blocks = blocks;
    this.admission = admission;
    LongSupplier clockMillis = leaseTimers::getTimeMillis;
    var replicaWaits = new ReplicaWaits(blocks, clockMillis);
    var subtreeChecker = new SubtreeChecker(accessChanges, clockMillis);
    var inodeCreator = new InodeCreator(options.maxDirectoryEntries(), accessChanges);
    var leaseRecovery = new LeaseRecovery(blocks, leaseTimers, options.leaseSoftLimit());
    var rollbackRepair = new RollbackRepair(blocks, options.superuser());

    new DirectoryMethods(inodeCreator, subtreeChecker).registerMethods(this);
    new FileMethods(options, blocks, inodeCreator, leaseRecovery, replicaWaits, rollbackRepair)
        .registerMethods(this);
    new WritePipelineMethods(blocks, replicaWaits).registerMethods(this);
    new LeaseMethods(blocks, leaseTimers).registerMethods(this);
    new StatusMethods(blocks, replicaWaits, rollbackRepair, accessRecorder).registerMethods(this);
    new AttributeMethods(accessChanges).registerMethods(this);
    new AclMethods(accessChanges).registerMethods(this);
    new QuotaMethods(subtreeChecker).registerMethods(this);
    new ClusterMethods(options, blocks).registerMethods(this);
    new CorruptFileListing(blocks, replicaWaits, clockMillis).registerMethods(this);
    registerRead("listOpenFiles", new OpenFileListing(blocks));
    SnapshotMethods.registerMethods(this, admission);
    new SnapshotListings(blocks).registerMethods(this);
    new DiffMethods(clockMillis).registerMethods(this);
    XattrMethods.registerMethods(this);
    FeatureQueries.registerMethods(this);
    new PolicyMethods(blocks).registerMethods(this);
    BalancerMethods.registerMethods(this);
    SafeModeMethods.registerMethods(this, saveCheckpoint);

    addBackgroundTask(replicaWaits);
    addBackgroundTask(subtreeChecker.getExpiryTask());
    addBackgroundTask(new LeaseMonitor(options, blocks, leaseTimers));
    addBackgroundTask(new TrashEmptier(options.trashInterval(), accessChanges, clockMillis));
    addBackgroundTask(new ExclusionRecords(blocks));
    addBackgroundTask(new NodeAddressExpiry(blocks));
    addBackgroundTask(new ProcessRecordExpiry());
    addBackgroundTask(rollbackRepair);
    addBackgroundTask(new RetainedBlockRecovery(blocks));
  }

  /**
   * Like {@link #find}, but returns a {@link ReadMethod} if the arguments make a change a query.
   */
  public @Nullable ClientMethod findForRequest(String protocol, String name, byte[] request) {
    ClientMethod method = find(protocol, name);
    ClientMethod query =
        method != null && name.equals("setSafeMode")
            ? SafeModeMethods.findQueryMethod(request)
            : null;
    return query == null ? method : query;
  }

  /**
   * Returns the method with which a standby answers the request from its own view, or null if only
   * the active may. It is never a {@code ChangeMethod}. {@code dfsadmin} sends these calls to every
   * namespace server and fails if one rejects them.
   */
  public @Nullable ClientMethod findOnStandby(String protocol, String name, byte[] request) {
    if (!protocol.equals(Protocols.CLIENT)) {
      return null;
    }
    return switch (name) {
      case "saveNamespace" -> find(protocol, name);
      case "setSafeMode" ->
          SafeModeMethods.isUnchecked(request) ? SafeModeMethods.findQueryMethod(request) : null;
      case "getHAServiceState" -> ClusterMethods.createStateQuery(HAServiceStateProto.STANDBY);
      default -> null;
    };
  }

  /**
   * Returns whether the request is a change that {@code dfsadmin} sends to every namespace server.
   * A standby forwards it, because it may neither execute nor reject it.
   */
  public boolean isBroadcastChange(String protocol, String name, byte[] request) {
    return protocol.equals(Protocols.CLIENT)
        && (name.equals("refreshNodes")
            || (name.equals("setSafeMode")
                && SafeModeMethods.isUnchecked(request)
                && SafeModeMethods.findQueryMethod(request) == null));
  }

  /** Returns a context for the calls of one thread. */
  public CallContext newContext() {
    return new CallContext(options);
  }

  /** Sequencer only. */
  public MemoryAdmission getAdmission() {
    return admission;
  }

  public AccessRecorder getAccessRecorder() {
    return accessRecorder;
  }

  public AccessChangeLog getAccessChanges() {
    return accessChanges;
  }

  /** Call it at takeover, before the first client call. */
  public void setGenerationStamps(GenerationStamps stamps) {
    blocks.setGenerationStamps(stamps);
  }

  /** Call it at takeover, before the first client call. */
  public void becomeActive(NamespaceView latestView) {
    blocks.loadExclusions(ExclusionRecords.readExclusions(latestView));
    accessChanges.startLogging(latestView);
    getBackgroundTasks().forEach(BackgroundTask::becomeActive);
  }

  /** Call it when the active steps down, before it replays an edit. */
  public void becomeStandby() {
    accessChanges.stopLogging();
  }

  /** Keeps the first {@code elapsedMillis} of the next collection from aging a renewed lease. */
  public void announceElapsedTime(long elapsedMillis) {
    leaseTimers.announceStep(elapsedMillis);
  }

  /**
   * Advances the lease clock and returns the changes that are due. The active calls it every few
   * milliseconds, from one thread at a time, with the committed view: each call frees one slice of
   * the deleted subtrees, and an occasional call scans the open files.
   *
   * @param elapsedMillis the nominal period, so that a pause of the server expires no lease
   * @param editCount the edits committed since the previous call
   */
  public List<Change> collectBackgroundChanges(
      CallContext context, long elapsedMillis, long editCount) {
    leaseTimers.advanceTime(elapsedMillis);
    List<Change> changes = new ArrayList<>();
    for (BackgroundTask task : getBackgroundTasks()) {
      changes.addAll(task.collectChanges(context, elapsedMillis));
    }
    int freeWorkLimit = freeRate.computeWorkLimit(elapsedMillis, editCount);
    if (context.getView().hasDetachedDirectories()) {
      changes.add(new FreeDetachedChange(admission, freeWorkLimit));
    }
    if (HistoryReader.hasDeletedSnapshots(context.getView())) {
      changes.add(SnapshotMethods.createFreeingChange(freeWorkLimit));
    }
    return changes;
  }

  private record FreeDetachedChange(MemoryAdmission admission, int workLimit) implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      if (edit.getSnapshots().hasSnapshots() && !admission.admitsBackgroundGrowth()) {
        edit.freeUnsharedSubtree(workLimit);
      } else {
        edit.freeDetached(workLimit);
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("deleted subtrees");
    }
  }
}
