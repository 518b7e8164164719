package io.qjfs.namespace.lease;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.blocks.recovery.BlockRecoveries;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.version.NamespaceReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A file that stays open because closing it could lose synced bytes.
 *
 * @param journaledLength the bytes of the last block that the journal records as synced
 * @param reason the state of each node that may hold the block
 */
public record BlockedRecovery(String path, long blockId, long journaledLength, String reason) {
  public static final int MAX_LISTED_COUNT = 1000;

  /** Returns up to {@link #MAX_LISTED_COUNT} files at or below {@code rootPath}. */
  public static List<BlockedRecovery> listRecoveries(
      NamespaceReader reader, BlockRecoveries recoveries, String rootPath) {
    List<BlockedRecovery> result = new ArrayList<>();
    Map<Integer, String> directoryPaths = new HashMap<>();
    NamespaceView view = reader.begin();
    try {
      view.forEachOpenFile(
          new Inode(),
          file -> {
            int index = file.getBlockCount() - 1;
            String reason =
                LeaseRecovery.isUnderRecovery(file)
                    ? recoveries.findOverdueReason(file.getBlockId(index))
                    : null;
            if (reason != null) {
              String path =
                  appendSlash(directoryPaths.computeIfAbsent(file.getParent(), view::getPath))
                      + new String(file.getName(), UTF_8);
              if (appendSlash(path).startsWith(appendSlash(rootPath))) {
                result.add(
                    new BlockedRecovery(
                        path, file.getBlockId(index), file.getBlockLength(index), reason));
              }
            }
            return result.size() < MAX_LISTED_COUNT;
          });
      return result;
    } finally {
      reader.end();
    }
  }

  private static String appendSlash(String path) {
    return path.endsWith("/") ? path : path + "/";
  }
}
