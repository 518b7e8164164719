package io.qjfs.namespace.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.common.admin.AdminException;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.history.RetainedFiles;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.version.NamespaceReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A file that stays open because closing it could lose synced bytes, or that stays unreadable
 * because its replicas may have other bytes after a rollback.
 *
 * @param journaledLength the bytes of the last block that the journal records as synced
 * @param reason the state of each node that may hold the block
 */
public record BlockedRecovery(String path, long blockId, long journaledLength, String reason) {
  public static final int MAX_LISTED_COUNT = 1000;

  /**
   * Returns up to {@link #MAX_LISTED_COUNT} files at or below {@code path}. A block that only
   * snapshots keep is listed for the root, and for the path of its file in a snapshot.
   */
  public static List<BlockedRecovery> listRecoveries(
      NamespaceReader reader, BlockRecoveries recoveries, String path) throws AdminException {
    NamespaceView view = reader.beginRead();
    try {
      var listing = new Listing(view, recoveries);
      listing.addRecoveries(path);
      return listing.result;
    } finally {
      reader.end();
    }
  }

  private static final class Listing {
    final List<BlockedRecovery> result = new ArrayList<>();
    private final Map<Integer, String> directoryPaths = new HashMap<>();
    private final NamespaceView view;
    private final BlockRecoveries recoveries;

    Listing(NamespaceView view, BlockRecoveries recoveries) {
      this.view = view;
      this.recoveries = recoveries;
    }

    void addRecoveries(String path) throws AdminException {
      var snapshotView = new SnapshotView(view, false);
      Inode root = new Inode();
      String rootPath = resolvePath(snapshotView, path, root);
      int lastIndex = root.getBlockCount() - 1;
      // Only the operator knows whether a file was truncated, so each needs its own command.
      if (lastIndex >= 0 && recoveries.hasOnlyUnverifiedReplicas(root.getBlockId(lastIndex))) {
        addFile(rootPath, root, "its replicas may have been rewritten before a rollback");
      }
      if (SnapshotView.isBelowSnapshots(snapshotView, root)) {
        String reason =
            lastIndex < 0 ? null : recoveries.findOverdueReason(root.getBlockId(lastIndex));
        if (reason != null) {
          addFile(rootPath, root, reason);
        }
        return;
      }
      view.forEachOpenFile(new Inode(), file -> visitOpenFile(file, rootPath));
      if (rootPath.equals("/")) {
        RetainedFiles.forEachIncompleteBlock(
            view, new Inode(), file -> visitOpenFile(file, rootPath));
      }
    }

    private boolean visitOpenFile(Inode file, String rootPath) {
      String reason =
          LeaseRecovery.isUnderRecovery(file)
              ? recoveries.findOverdueReason(file.getBlockId(file.getBlockCount() - 1))
              : null;
      if (reason != null && RetainedFiles.isRetainedFile(file)) {
        addFile("(only in snapshots: inodeId=" + file.getId() + ")", file, reason);
      } else if (reason != null) {
        String filePath =
            appendSlash(directoryPaths.computeIfAbsent(file.getParent(), view::getPath))
                + new String(file.getName(), UTF_8);
        if (appendSlash(filePath).startsWith(appendSlash(rootPath))) {
          addFile(filePath, file, reason);
        }
      }
      return result.size() < MAX_LISTED_COUNT;
    }

    private void addFile(String path, Inode file, String reason) {
      int index = file.getBlockCount() - 1;
      String suffix = SafeMode.isEnabled(view) ? "; safe mode suspends the recovery" : "";
      if (result.size() < MAX_LISTED_COUNT) {
        result.add(
            new BlockedRecovery(
                path, file.getBlockId(index), file.getBlockLength(index), reason + suffix));
      }
    }
  }

  /** Loads {@code inode}, and returns the normalized form of its path. */
  private static String resolvePath(NamespaceView view, String path, Inode inode)
      throws AdminException {
    PathName name;
    try {
      name = PathName.parse(path.getBytes(UTF_8));
    } catch (RemoteError e) {
      throw new AdminException(AdminException.BAD_REQUEST, e.getMessage());
    }
    view.readDirectory(NamespaceView.ROOT_DIRECTORY, inode);
    for (int depth = 1; depth <= name.getDepth(); depth++) {
      if (!inode.isDirectory() || !view.lookup(inode.getDirectory(), name.getName(depth), inode)) {
        throw new AdminException(AdminException.BAD_REQUEST, "Path does not exist: " + name);
      }
    }
    return name.toString();
  }

  private static String appendSlash(String path) {
    return path.endsWith("/") ? path : path + "/";
  }
}
