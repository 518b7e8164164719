package io.qjfs.namespace.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.common.admin.AdminException;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.wire.RemoteError;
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

  /** Returns up to {@link #MAX_LISTED_COUNT} files at or below {@code path}. */
  public static List<BlockedRecovery> listRecoveries(
      NamespaceReader reader, BlockRecoveries recoveries, String path) throws AdminException {
    List<BlockedRecovery> result = new ArrayList<>();
    Map<Integer, String> directoryPaths = new HashMap<>();
    NamespaceView view = reader.beginRead();
    try {
      Inode root = new Inode();
      String rootPath = resolvePath(view, path, root);
      String prefix = appendSlash(rootPath);
      String suffix = SafeMode.isEnabled(view) ? "; safe mode suspends the recovery" : "";
      int lastIndex = root.getBlockCount() - 1;
      // Only the operator knows whether a file was truncated, so each needs its own command.
      if (lastIndex >= 0 && recoveries.hasOnlyUnverifiedReplicas(root.getBlockId(lastIndex))) {
        result.add(
            new BlockedRecovery(
                rootPath,
                root.getBlockId(lastIndex),
                root.getBlockLength(lastIndex),
                "its replicas may have been rewritten before a rollback" + suffix));
      }
      view.forEachOpenFile(
          new Inode(),
          file -> {
            int index = file.getBlockCount() - 1;
            String reason =
                LeaseRecovery.isUnderRecovery(file)
                    ? recoveries.findOverdueReason(file.getBlockId(index))
                    : null;
            if (reason != null) {
              String filePath =
                  appendSlash(directoryPaths.computeIfAbsent(file.getParent(), view::getPath))
                      + new String(file.getName(), UTF_8);
              if (appendSlash(filePath).startsWith(prefix)) {
                result.add(
                    new BlockedRecovery(
                        filePath,
                        file.getBlockId(index),
                        file.getBlockLength(index),
                        reason + suffix));
              }
            }
            return result.size() < MAX_LISTED_COUNT;
          });
      return result;
    } finally {
      reader.end();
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
