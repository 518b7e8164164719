package io.qjfs.cli.admin;

import io.qjfs.checkpoint.CheckpointReader;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.cli.support.ConfigOptions;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a command the current namespace of a running cluster, without loading the active. */
public final class StandbyCheckpoints {
  private StandbyCheckpoints() {}

  /** Has {@code requestedId}, or else a ready standby, write a checkpoint, and opens it there. */
  public static CheckpointReader openNewCheckpoint(
      ConfigOptions options, @Nullable String requestedId) throws IOException {
    AdminSession session = AdminSession.open(options);
    String id = requestedId == null ? selectStandby(session) : requestedId;
    try {
      BackupFreshness.waitUntilCurrent(session, id);
    } catch (IOException e) {
      throw new IOException(
          id + " does not catch up with the journal; 'qjfs admin status' says why.", e);
    }
    return CheckpointTransfer.openReader(
        session.client(),
        session.config().getNamespaceServer(id).getAdminAddress(),
        session.writeCheckpoint(id));
  }

  private static String selectStandby(AdminSession session) throws IOException {
    List<String> standbyIds = session.collectReport().readiness().standbyIds();
    if (standbyIds.isEmpty()) {
      throw new IOException("No standby is ready. Name a checkpoint file, or a server with --id.");
    }
    return standbyIds.getFirst();
  }
}
