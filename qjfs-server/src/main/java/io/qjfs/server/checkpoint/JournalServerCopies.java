package io.qjfs.server.checkpoint;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.journal.JournalStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps f + 1 copies of a checkpoint that the journal continues. Each namespace server restores its
 * own, and journal servers store the rest. Methods block.
 */
public record JournalServerCopies(ClusterConfig config, CheckpointLister lister) {
  /** Requests a server's checkpoints. */
  @FunctionalInterface
  public interface CheckpointLister {
    List<CheckpointInfo> listCheckpoints(ServerConfig server) throws IOException;
  }

  public JournalServerCopies(ClusterConfig config, AdminClient client) {
    this(config, server -> CheckpointTransfer.listCheckpoints(client, server.getAdminAddress()));
  }

  /** Adds one copy of {@code local}, if one is missing. {@code copier} returns its success. */
  public void restoreCopy(
      CheckpointInfo local, JournalStatus journal, Predicate<ServerConfig> copier) {
    if (!isUsable(local, journal)) {
      return;
    }
    for (ServerConfig server : findTargets(journal)) {
      if (copier.test(server)) {
        return;
      }
    }
  }

  /**
   * Returns the journal servers without a copy, or none if enough have one. An unreachable server
   * counts as a holder, because it already counts as one of the f failures.
   */
  public List<ServerConfig> findTargets(JournalStatus journal) {
    int missingCount = config.journalServers().size() / 2 + 1 - config.namespaceServers().size();
    List<ServerConfig> targets = new ArrayList<>();
    for (ServerConfig server : config.journalServers()) {
      if (missingCount > 0 && lacksCopy(server, journal)) {
        targets.add(server);
      } else {
        missingCount--;
      }
    }
    return missingCount > 0 ? targets : List.of();
  }

  private boolean lacksCopy(ServerConfig server, JournalStatus journal) {
    try {
      return lister.listCheckpoints(server).stream().noneMatch(copy -> isUsable(copy, journal));
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isUsable(CheckpointInfo checkpoint, JournalStatus journal) {
    return checkpoint.txid() >= JournalPurger.getPurgedTxid(journal)
        && JournalPurger.isInIncarnation(checkpoint.epoch(), journal);
  }
}
