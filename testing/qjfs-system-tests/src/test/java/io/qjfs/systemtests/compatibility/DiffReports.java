package io.qjfs.systemtests.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.DFSUtilClient;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.hdfs.protocol.SnapshotDiffReport;
import org.apache.hadoop.hdfs.protocol.SnapshotDiffReport.DiffType;
import org.apache.hadoop.ipc.RemoteException;

/** Reads the difference of two snapshots in a form that can be compared between clusters. */
final class DiffReports {
  private DiffReports() {}

  /**
   * Returns the report's names and its sorted entries. HDFS also calls an inode modified if the
   * change was undone or came later, so a modification counts only if the inode really differs.
   */
  static List<String> readReport(
      ComparedSystem system,
      DFSClient client,
      boolean isPaged,
      String scope,
      String from,
      String to)
      throws IOException {
    SnapshotDiffReport report =
        isPaged
            ? DFSUtilClient.getSnapshotDiffReport(
                scope,
                from,
                to,
                client::getSnapshotDiffReport,
                client::getSnapshotDiffReportListing)
            : client.getNamenode().getSnapshotDiffReport(scope, from, to);
    ClientProtocol server = system.getProtocol(ComparedSystem.SUPERUSER);
    String root =
        system.listSnapshottablePaths().stream()
            .filter(path -> (scope + "/").startsWith(path.replaceFirst("/?$", "/")))
            .findFirst()
            .orElse(scope);
    List<String> lines = new ArrayList<>();
    for (var entry : report.getDiffList()) {
      String suffix =
          scope.substring(root.length()) + "/" + new String(entry.getSourcePath(), UTF_8);
      // HDFS reports a rename to the same path if another inode has replaced one that was moved
      // out.
      if (entry.getType() == DiffType.RENAME
          && Arrays.equals(entry.getSourcePath(), entry.getTargetPath())) {
        continue;
      }
      if (entry.getType() != DiffType.MODIFY
          || isModified(server, resolvePath(root, from, suffix), resolvePath(root, to, suffix))) {
        lines.add(entry.toString());
      }
    }
    lines.sort(null);
    lines.addAll(
        0,
        List.of(report.getSnapshotRoot(), report.getFromSnapshot(), report.getLaterSnapshotName()));
    return lines;
  }

  private static String resolvePath(String root, String snapshot, String suffix) {
    String base =
        snapshot.isEmpty() ? root : ComparedSystem.getSnapshotDirectory(root) + "/" + snapshot;
    return (base + "/" + suffix).replaceAll("/+", "/").replaceAll("(?<=.)/$", "");
  }

  /** Returns false if the two paths are not one inode, as after a rename. */
  private static boolean isModified(ClientProtocol server, String before, String after)
      throws IOException {
    try {
      HdfsFileStatus first = server.getFileInfo(before);
      HdfsFileStatus second = server.getFileInfo(after);
      return first != null
          && second != null
          && first.getFileId() == second.getFileId()
          && !describeInode(server, before, first).equals(describeInode(server, after, second));
    } catch (RemoteException _) {
      return false;
    }
  }

  private static List<Object> describeInode(
      ClientProtocol server, String path, HdfsFileStatus status) throws IOException {
    List<String> children =
        status.isDirectory()
            ? Arrays.stream(server.getListing(path, new byte[0], false).getPartialListing())
                .map(child -> child.getLocalName() + "=" + child.getFileId())
                .toList()
            : List.of();
    return List.of(
        status.getLen(),
        status.getPermission(),
        status.getReplication(),
        server.getAclStatus(path),
        server.getXAttrs(path, null),
        children);
  }
}
