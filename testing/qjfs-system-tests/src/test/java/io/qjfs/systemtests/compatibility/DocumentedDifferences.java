package io.qjfs.systemtests.compatibility;

import io.qjfs.systemtests.compatibility.OperationGenerator.Operation;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.Options.Rename;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;

/**
 * The denials of docs/manual/compatibility.md that HDFS lacks. They are derived from the state of
 * HDFS alone, so no answer of qjfs affects what is expected of it.
 */
final class DocumentedDifferences {
  private DocumentedDifferences() {}

  /** Returns the result that qjfs must give. HDFS executes the operation unless it is denied. */
  static Object getExpectedResult(Operation operation, ComparedSystem hdfs) throws IOException {
    return isDenied(operation, hdfs)
        ? new AccessControlException("documented difference")
        : operation.runOn(hdfs);
  }

  private static boolean isDenied(Operation operation, ComparedSystem hdfs) throws IOException {
    List<?> arguments = operation.arguments();
    return switch (operation.name()) {
      case "getBlockLocations", "read" ->
          isTraversalDenied(hdfs, operation.user(), (String) arguments.getFirst())
              && ResultFormatter.formatResult(operation.runOn(hdfs))
                  .equals("java.io.FileNotFoundException");
      case "create" -> {
        HdfsFileStatus replaced =
            findProtectedEntry(hdfs, operation.user(), (String) arguments.getFirst());
        yield ((Set<?>) arguments.get(2)).contains(CreateFlag.OVERWRITE)
            && replaced != null
            && !replaced.isDirectory();
      }
      case "rename2" ->
          ((Rename[]) arguments.get(2))[0] == Rename.OVERWRITE
              && replacesProtectedEntry(
                  hdfs, operation.user(), (String) arguments.get(0), (String) arguments.get(1));
      default -> false;
    };
  }

  private static boolean isTraversalDenied(ComparedSystem hdfs, String user, String path)
      throws IOException {
    try {
      hdfs.getProtocol(user).getFileInfo(path);
      return false;
    } catch (RemoteException e) {
      return e.getClassName().equals(AccessControlException.class.getName());
    }
  }

  private static boolean replacesProtectedEntry(
      ComparedSystem hdfs, String user, String sourcePath, String destinationPath)
      throws IOException {
    HdfsFileStatus source = findStatus(hdfs, sourcePath);
    HdfsFileStatus replaced = findProtectedEntry(hdfs, user, destinationPath);
    return source != null
        && replaced != null
        && source.isDirectory() == replaced.isDirectory()
        && replaced.getChildrenNum() == 0
        && !(destinationPath + "/").startsWith(sourcePath.replaceFirst("/?$", "/"));
  }

  /** Returns the entry at {@code path} if a sticky bit keeps {@code user} from removing it. */
  private static HdfsFileStatus findProtectedEntry(ComparedSystem hdfs, String user, String path)
      throws IOException {
    HdfsFileStatus entry = findStatus(hdfs, path);
    if (entry == null || path.equals("/")) {
      return null;
    }
    HdfsFileStatus parent = findStatus(hdfs, new Path(path).getParent().toString());
    return parent.getPermission().getStickyBit()
            && !List.of(ComparedSystem.SUPERUSER, "admin", parent.getOwner(), entry.getOwner())
                .contains(user)
        ? entry
        : null;
  }

  /** Returns null if {@code path} is missing, invalid or below a file. */
  private static HdfsFileStatus findStatus(ComparedSystem hdfs, String path) throws IOException {
    try {
      return hdfs.getProtocol(ComparedSystem.SUPERUSER).getFileInfo(path);
    } catch (RemoteException _) {
      return null;
    }
  }
}
