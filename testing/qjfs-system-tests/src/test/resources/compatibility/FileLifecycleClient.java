import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.util.VersionInfo;

/** Creates, flushes, appends to, renames, lists and reads files with any Hadoop 3 client. */
public class FileLifecycleClient {
  public static void main(String[] arguments) throws Exception {
    FileSystem fileSystem = FileSystem.get(new Configuration());
    Path temporary = new Path("/lifecycle/temporary");
    for (int index = 0; index < 100; index++) {
      try (var output = fileSystem.create(temporary, false, 4096, (short) 1, 1 << 20)) {
        output.writeInt(index);
        output.hflush();
      }
      try (var output = fileSystem.append(temporary)) {
        output.writeInt(-index);
      }
      if (!fileSystem.rename(temporary, new Path("/lifecycle/" + index))) {
        throw new AssertionError("rename returned false: index=" + index);
      }
    }
    FileStatus[] files = fileSystem.listStatus(temporary.getParent());
    for (FileStatus file : files) {
      int index = Integer.parseInt(file.getPath().getName());
      try (var input = fileSystem.open(file.getPath())) {
        if (input.readInt() != index || input.readInt() != -index || input.read() != -1) {
          throw new AssertionError("Wrong content: path=" + file.getPath());
        }
      }
    }
    System.out.printf("Hadoop %s verified %d files%n", VersionInfo.getVersion(), files.length);
  }
}
