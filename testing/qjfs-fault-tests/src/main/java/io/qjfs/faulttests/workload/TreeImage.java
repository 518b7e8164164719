package io.qjfs.faulttests.workload;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DirectoryListing;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.HdfsLocatedFileStatus;

/** Everything below a directory that a snapshot must preserve, by relative path. */
public record TreeImage(SortedMap<String, String> entries) {
  /** Reads a tree whose directories each fit into one page of a listing. */
  public static TreeImage readTree(ClientProtocol server, String root) throws IOException {
    var image = new TreeImage(new TreeMap<>());
    image.addChildren(server, root, "");
    return image;
  }

  private void addChildren(ClientProtocol server, String root, String directory)
      throws IOException {
    DirectoryListing listing =
        server.getListing(root + directory + "/", HdfsFileStatus.EMPTY_NAME, true);
    if (listing == null) {
      entries.put(directory, "missing");
      return;
    }
    for (HdfsFileStatus status : listing.getPartialListing()) {
      String path = directory + "/" + status.getLocalName();
      entries.put(
          path,
          "id=%d, length=%d, blocks=%s, permission=%s, mtime=%d, acl=%s, xattrs=%s"
              .formatted(
                  status.getFileId(),
                  status.getLen(),
                  listBlockIds(status),
                  status.getPermission(),
                  status.getModificationTime(),
                  server.getAclStatus(root + path),
                  server.getXAttrs(root + path, null)));
      if (status.isDirectory()) {
        addChildren(server, root, path);
      }
    }
  }

  /** Omits blocks beyond the length, which an open file has and its snapshot has not. */
  private static List<Long> listBlockIds(HdfsFileStatus status) {
    return status instanceof HdfsLocatedFileStatus located && located.getLocatedBlocks() != null
        ? located.getLocatedBlocks().getLocatedBlocks().stream()
            .filter(block -> block.getStartOffset() < status.getLen())
            .map(block -> block.getBlock().getBlockId())
            .toList()
        : List.of();
  }

  /** Describes the first path at which {@code actual} differs. */
  public Optional<String> findDifference(TreeImage actual) {
    var paths = new TreeSet<>(entries.keySet());
    paths.addAll(actual.entries.keySet());
    return paths.stream()
        .filter(path -> !Objects.equals(entries.get(path), actual.entries.get(path)))
        .findFirst()
        .map(
            path ->
                "path=%s, expected=[%s], actual=[%s]"
                    .formatted(path, entries.get(path), actual.entries.get(path)));
  }
}
