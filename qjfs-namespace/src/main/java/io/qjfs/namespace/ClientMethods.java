package io.qjfs.namespace;

import io.qjfs.blocks.BlockService;
<<<<<<< HEAD
import io.qjfs.blocks.GenerationStamps;
import io.qjfs.protocol.Protocols;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.NamespaceView;
||||||| 988b1ed
import io.qjfs.protocol.Protocols;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.NamespaceView;
=======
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
import io.qjfs.namespace.file.FileMethods;
import io.qjfs.namespace.file.WritePipelineMethods;
import io.qjfs.namespace.lease.LeaseMethods;
import io.qjfs.namespace.lease.LeaseMonitor;
import io.qjfs.namespace.lease.LeaseRecovery;
import io.qjfs.namespace.lease.LeaseTimers;
import io.qjfs.namespace.memory.MemoryAdmission;
import io.qjfs.namespace.metadata.AclMethods;
import io.qjfs.namespace.metadata.AttributeMethods;
import io.qjfs.namespace.metadata.FeatureQueries;
import io.qjfs.namespace.metadata.QuotaMethods;
import io.qjfs.namespace.metadata.XattrMethods;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.NamespaceOptions;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.status.ClusterMethods;
import io.qjfs.namespace.status.CorruptFileListing;
import io.qjfs.namespace.status.OpenFileListing;
import io.qjfs.namespace.status.SafeModeMethods;
import io.qjfs.namespace.status.StatusMethods;
import io.qjfs.namespace.status.StatusWriter;
import io.qjfs.namespace.storage.ExclusionRecords;
import io.qjfs.namespace.storage.NodeAddressExpiry;
import io.qjfs.namespace.storage.ReplicaWaits;
import io.qjfs.namespace.subtree.SubtreeChecker;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.NamespaceView;
>>>>>>> unreleased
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
<<<<<<< HEAD
  private final LeaseMonitor leaseMonitor = new LeaseMonitor();
  private final TrashEmptier trashEmptier = new TrashEmptier(leaseTimers);
  private final RollbackRepair rollbackRepair = new RollbackRepair();
  private final FreeRate freeRate = new FreeRate();
  private final ReplicaWaits replicaWaits = new ReplicaWaits();
||||||| 988b1ed
  private final LeaseMonitor leaseMonitor = new LeaseMonitor();
  private final TrashEmptier trashEmptier = new TrashEmptier();
  private final FreeRate freeRate = new FreeRate();
  private final ReplicaWaits replicaWaits = new ReplicaWaits();
=======
>>>>>>> unreleased
  private final AccessChangeLog accessChanges = new AccessChangeLog();
<<<<<<< HEAD
  private final SuspendedWalks<SubtreeAccessCheck.Subject, SubtreeAccessCheck> suspendedChecks =
      new SuspendedWalks<>();
  private final SuspendedWalks<ListCorruptFileBlocksRequestProto, FileScan> suspendedListings =
      new SuspendedWalks<>();
  private final Map<String, Map<String, ClientMethod>> methodsByProtocol = new HashMap<>();
  private final List<BackgroundTask> backgroundTasks = new ArrayList<>();
||||||| 988b1ed
  private final SuspendedWalks<SubtreeAccessCheck.Subject, SubtreeAccessCheck> suspendedChecks =
      new SuspendedWalks<>();
  private final SuspendedWalks<ListCorruptFileBlocksRequestProto, CorruptFileListing>
      suspendedListings = new SuspendedWalks<>();
  private final Map<String, Map<String, ClientMethod>> methodsByProtocol = new HashMap<>();
  private final List<BackgroundTask> backgroundTasks = new ArrayList<>();
=======
  private final FreeRate freeRate = new FreeRate();
>>>>>>> unreleased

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
    var leaseRecovery = new LeaseRecovery(leaseTimers, options.leaseSoftLimit());

    new DirectoryMethods(inodeCreator, subtreeChecker).registerMethods(this);
    new FileMethods(options, blocks, inodeCreator, leaseRecovery, replicaWaits)
        .registerMethods(this);
    new WritePipelineMethods(blocks).registerMethods(this);
    new LeaseMethods(leaseTimers).registerMethods(this);
    new StatusMethods(new StatusWriter(blocks), replicaWaits).registerMethods(this);
    new AttributeMethods(accessChanges).registerMethods(this);
    new AclMethods(accessChanges).registerMethods(this);
    new QuotaMethods(subtreeChecker).registerMethods(this);
    new ClusterMethods(options, blocks).registerMethods(this);
    new CorruptFileListing(blocks, replicaWaits, clockMillis).registerMethods(this);
    registerRead("listOpenFiles", new OpenFileListing(blocks));
    XattrMethods.registerMethods(this);
    FeatureQueries.registerMethods(this);
<<<<<<< HEAD
    SafeMode.registerMethods(this, saveCheckpoint);
    addBackgroundTask(new NodeAddressExpiry());
    addBackgroundTask(new ProcessRecordExpiry());
    addBackgroundTask(rollbackRepair);
  }
||||||| 988b1ed
    SafeMode.registerMethods(this, saveCheckpoint);
    addBackgroundTask(new NodeAddressExpiry());
  }
=======
    SafeModeMethods.registerMethods(this, saveCheckpoint);
>>>>>>> unreleased

<<<<<<< HEAD
  private void registerDirectoryMethods() {
    registerChange("mkdirs", MkdirsChange::parse);
    registerChange("delete", DeleteChange::parse);
    registerChange("rename", RenameChange::parseRename);
    registerChange("rename2", RenameChange::parseRename2);
  }

  private void registerWriteMethods() {
    register(
        Protocols.CLIENT,
        "create",
        new ChangeMethod(
            CreateChange::parse, (outcome, _, reply) -> CreateChange.writeReply(outcome, reply)));
    register(
        Protocols.CLIENT,
        "addBlock",
        new ChangeMethod(
            AddBlockChange::parse,
            (outcome, reader, reply) -> AddBlockChange.writeReply(blocks, outcome, reader, reply)));
    registerChange("complete", CompleteChange::parse);
    register(
        Protocols.CLIENT,
        "append",
        new ChangeMethod(
            AppendChange::parse,
            (outcome, reader, reply) -> AppendOutcome.writeReply(blocks, outcome, reader, reply)));
    registerChange("truncate", TruncateChange::parse);
    registerChange("concat", ConcatChange::parse);
    PipelineMethods.registerMethods(this);
    LeaseMethods.registerMethods(this);
  }

  /** Adds or replaces a method. Call it before other threads use this table. */
  public void register(String protocol, String name, ClientMethod method) {
    methodsByProtocol.computeIfAbsent(protocol, _ -> new HashMap<>()).put(name, method);
  }

  /** Call it before other threads use this table. */
  public void addBackgroundTask(BackgroundTask task) {
    backgroundTasks.add(task);
  }

  void registerRead(String name, ReadMethod method) {
    register(Protocols.CLIENT, name, method);
  }

  void registerChange(String name, ChangeMethod.RequestParser parser) {
    register(Protocols.CLIENT, name, new ChangeMethod(parser));
  }

  /** Returns the method, or null if it is not supported. */
  public @Nullable ClientMethod find(String protocol, String name) {
    Map<String, ClientMethod> methods = methodsByProtocol.get(protocol);
    return methods == null ? null : methods.get(name);
||||||| 988b1ed
  private void registerDirectoryMethods() {
    registerChange("mkdirs", MkdirsChange::parse);
    registerChange("delete", DeleteChange::parse);
    registerChange("rename", RenameChange::parseRename);
    registerChange("rename2", RenameChange::parseRename2);
  }

  private void registerWriteMethods() {
    register(
        Protocols.CLIENT,
        "create",
        new ChangeMethod(
            CreateChange::parse, (outcome, _, reply) -> CreateChange.writeReply(outcome, reply)));
    register(
        Protocols.CLIENT,
        "addBlock",
        new ChangeMethod(
            AddBlockChange::parse,
            (outcome, reader, reply) -> AddBlockChange.writeReply(blocks, outcome, reader, reply)));
    registerChange("complete", CompleteChange::parse);
    registerChange("append", AppendChange::parse);
    registerChange("truncate", TruncateChange::parse);
    registerChange("concat", ConcatChange::parse);
    PipelineMethods.registerMethods(this);
    LeaseMethods.registerMethods(this);
  }

  /** Adds or replaces a method. Call it before other threads use this table. */
  public void register(String protocol, String name, ClientMethod method) {
    methodsByProtocol.computeIfAbsent(protocol, _ -> new HashMap<>()).put(name, method);
  }

  /** Call it before other threads use this table. */
  public void addBackgroundTask(BackgroundTask task) {
    backgroundTasks.add(task);
  }

  void registerRead(String name, ReadMethod method) {
    register(Protocols.CLIENT, name, method);
  }

  void registerChange(String name, ChangeMethod.RequestParser parser) {
    register(Protocols.CLIENT, name, new ChangeMethod(parser));
  }

  /** Returns the method, or null if it is not supported. */
  public @Nullable ClientMethod find(String protocol, String name) {
    Map<String, ClientMethod> methods = methodsByProtocol.get(protocol);
    return methods == null ? null : methods.get(name);
=======
    addBackgroundTask(replicaWaits);
    addBackgroundTask(subtreeChecker.getExpiryTask());
    addBackgroundTask(new LeaseMonitor(options, blocks, leaseTimers));
    addBackgroundTask(new TrashEmptier(options.trashInterval(), accessChanges, clockMillis));
    addBackgroundTask(new ExclusionRecords(blocks));
    addBackgroundTask(new NodeAddressExpiry(blocks));
>>>>>>> unreleased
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
<<<<<<< HEAD
      case "setSafeMode" ->
          SafeMode.isUnchecked(request) ? SafeMode.findQueryMethod(request) : null;
||||||| 988b1ed
      case "setSafeMode" -> SafeMode.findStandbyMethod(request);
=======
      case "setSafeMode" -> SafeModeMethods.findStandbyMethod(request);
>>>>>>> unreleased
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
        && name.equals("setSafeMode")
        && SafeMode.isUnchecked(request)
        && SafeMode.findQueryMethod(request) == null;
  }

  /** Returns a context for the calls of one thread. */
  public CallContext newContext() {
<<<<<<< HEAD
    return new CallContext(
        options,
        blocks,
        leaseTimers,
        replicaWaits,
        accessChanges,
        suspendedChecks,
        suspendedListings,
        rollbackRepair,
        admission);
||||||| 988b1ed
    return new CallContext(
        options,
        blocks,
        leaseTimers,
        replicaWaits,
        accessChanges,
        suspendedChecks,
        suspendedListings,
        admission);
=======
    return new CallContext(options);
>>>>>>> unreleased
  }

<<<<<<< HEAD
  /** Call it at takeover, before the first client call. */
  public void setGenerationStamps(GenerationStamps stamps) {
    blocks.setGenerationStamps(stamps);
  }

  /** Restarts the lease timers. Call it at takeover, before the first client call. */
||||||| 988b1ed
  /** Restarts the lease timers. Call it at takeover, before the first client call. */
=======
  /** Sequencer only. */
  public MemoryAdmission getAdmission() {
    return admission;
  }

  public AccessChangeLog getAccessChanges() {
    return accessChanges;
  }

  /** Call it at takeover, before the first client call. */
>>>>>>> unreleased
  public void becomeActive(NamespaceView latestView) {
<<<<<<< HEAD
    leaseTimers.restartTimers();
    leaseMonitor.becomeActive();
    trashEmptier.becomeActive();
    replicaWaits.removeAllWaits();
||||||| 988b1ed
    leaseTimers.restartTimers();
    leaseMonitor.becomeActive();
    replicaWaits.removeAllWaits();
=======
>>>>>>> unreleased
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
      changes.add(new FreeDetachedChange(freeWorkLimit));
    }
    return changes;
  }

  private record FreeDetachedChange(int workLimit) implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
      edit.freeDetached(workLimit);
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("deleted subtrees");
    }
  }
}
