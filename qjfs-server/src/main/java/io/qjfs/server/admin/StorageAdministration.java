package io.qjfs.server.admin;

import io.qjfs.blocks.BlockManager;
import io.qjfs.blocks.BlockService;
import io.qjfs.blocks.balance.MovableBlocks;
import io.qjfs.blocks.node.NodeAdministration;
import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.common.Failures;
import io.qjfs.common.ThreadScheduling;
import io.qjfs.common.admin.AdminException;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.StorageConfig;
import io.qjfs.namespace.ClientMethods;
import io.qjfs.namespace.call.AsyncMethod;
import io.qjfs.namespace.call.ReadMethod;
import io.qjfs.namespace.fsck.FileSystemCheck;
import io.qjfs.namespace.lease.BlockedRecovery;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.storage.BalancerMethods;
import io.qjfs.namespace.storage.RosterUpdater;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.audit.AuditLog;
import io.qjfs.server.status.AdminApi;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.inode.NamespaceView;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.hadoop.hdfs.protocol.proto.NamenodeProtocolProtos.GetBlocksRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.NamenodeProtocolProtos.GetBlocksResponseProto;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code fsck}, {@code listOpenFiles}, {@code refreshNodes}, {@code force-recovery} and the
 * balancer's {@code getBlocks}.
 */
public final class StorageAdministration implements AutoCloseable {
  private final NamespaceStore store;
  private final BlockService blocks;
  private final AdminReader reader;
  private final FsckRunner fsckRunner;
  private final RosterUpdater rosterUpdater;
  private final Supplier<ClusterConfig> config;
  private final NodeAdministration nodes;
  private @Nullable ClusterConfig appliedConfig;

  /** Separate from {@link #reader}, because name resolution may block for long. */
  private final ExecutorService fileThread =
      Executors.newSingleThreadExecutor(ThreadScheduling.newAuxiliaryFactory("exclude-file"));

  private final ExecutorService balancerThread =
      Executors.newSingleThreadExecutor(ThreadScheduling.newAuxiliaryFactory("balancer"));

  /** Must precede the start of the pipeline. */
  public StorageAdministration(
      NamespaceStore store,
      ClientMethods methods,
      BlockManager blocks,
      Supplier<ClusterConfig> config,
      AuditLog auditLog) {
    this.config = config;
    this.nodes = blocks.getNodeAdministration();
    this.blocks = blocks;
    this.store = store;
    reader =
        new AdminReader(
            store.newReader(),
            methods.newContext(),
            ThreadScheduling.newAuxiliaryFactory("admin-reader"));
    fsckRunner = new FsckRunner(store, methods, blocks);
    rosterUpdater = new RosterUpdater(blocks.getNodeAdministration(), InstantSource.system());
    rosterUpdater.applyRoster(store.getLatestView());
    methods.addBackgroundTask(rosterUpdater);
    rosterUpdater.registerRefresh(
        methods,
        caller ->
            AdminReader.callAsync(
                () -> readExcludeFile(config.get().storage(), auditLog, caller), fileThread));
    var listOpenFiles =
        (ReadMethod) Objects.requireNonNull(methods.find(Protocols.CLIENT, "listOpenFiles"));
    methods.register(Protocols.CLIENT, "listOpenFiles", reader.adaptMethod(listOpenFiles));
    registerBalancerMethods(methods, blocks);
  }

  private void registerBalancerMethods(ClientMethods methods, BlockManager manager) {
    MovableBlocks movableBlocks = manager.createMovableBlocks();
    AsyncMethod getBlocks =
        (context, caller, bytes) -> {
          context.checkSuperuser(caller);
          var request = ProtoMessages.parseMessage(GetBlocksRequestProto.parser(), bytes);
          return AdminReader.callAsync(
              () ->
                  GetBlocksResponseProto.newBuilder()
                      .setBlocks(movableBlocks.selectBlocks(request))
                      .build()
                      .toByteArray(),
              balancerThread);
        };
    methods.register(Protocols.NAMENODE, "getBlocks", getBlocks);
    methods.addBackgroundTask(
        (context, _) -> {
          manager.datanodeService.setBalancerBandwidth(
              BalancerMethods.readBandwidth(context.getView()));
          return List.of();
        });
  }

  private static Map<String, Long> readExcludeFile(
      StorageConfig config, AuditLog auditLog, Caller caller) throws RemoteError {
    Path file =
        config
            .excludeFile()
            .orElseThrow(
                () -> new RemoteError(ErrorType.IO, "refreshNodes requires storage.exclude-file"));
    auditLog.recordCommand(caller, "refreshNodes", new ChangeDescription(file.toString()), null);
    return ExcludeFile.readFile(file, InetAddress::getAllByName);
  }

  /** Passes the racks and host lists to the registry, unless it has those of the last reload. */
  public synchronized void applyConfig() {
    ClusterConfig current = config.get();
    if (!current.equals(appliedConfig)) {
      appliedConfig = current;
      nodes.reloadHosts(current.storage().topology());
    }
  }

  /** On the active: commits the exclude file, if one is configured. Blocks. */
  public void reloadExcludeFile() throws IOException {
    Path file = config.get().storage().excludeFile().orElse(null);
    try {
      if (file != null) {
        rosterUpdater.commitRules(ExcludeFile.readFile(file, InetAddress::getAllByName)).join();
      }
    } catch (RemoteError | CompletionException e) {
      throw new IOException(
          "The configuration is reloaded, but not the exclude file: "
              + Failures.describeFailure(Failures.unwrapFailure(e)));
    }
  }

  public void applyRoster(NamespaceView committedView) {
    rosterUpdater.applyRoster(committedView);
  }

  public CompletableFuture<String> runCheckRound(FileSystemCheck check) {
    return fsckRunner.runRound(check);
  }

  public AdminApi.RecoveryReply forceRecoveries(AdminApi.RecoveryRequest request)
      throws AdminException {
    BlockRecoveries recoveries = blocks.findRecoveries();
    if (recoveries == null) {
      throw new AdminException(AdminException.UNAVAILABLE, "The server is not active");
    }
    try (var reader = store.newReader()) {
      var files = BlockedRecovery.listRecoveries(reader, recoveries, request.path());
      if (request.acceptsDataLoss()) {
        for (BlockedRecovery file : files) {
          recoveries.forceRecovery(file.blockId());
        }
      }
      return new AdminApi.RecoveryReply(files, files.size() < BlockedRecovery.MAX_LISTED_COUNT);
    }
  }

  @Override
  public void close() {
    fileThread.shutdownNow();
    balancerThread.shutdown();
    fsckRunner.close();
    reader.close();
  }
}
