import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hbase.io.asyncfs.AsyncFSOutput;
import org.apache.hadoop.hbase.io.asyncfs.AsyncFSOutputHelper;
import org.apache.hadoop.hbase.io.asyncfs.monitor.StreamSlowMonitor;
import org.apache.hadoop.hdfs.HdfsConfiguration;
import org.apache.hbase.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.hbase.thirdparty.io.netty.channel.socket.nio.NioSocketChannel;
import org.apache.hbase.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;

/**
 * Syncs the content of a local file with HBase's log writer, and exits without closing the log. The
 * arguments are the local path, the log's path and the block size.
 */
public class LogWriter {
  private static final int RECORD_BYTES = 50_000;

  public static void main(String[] arguments) throws Exception {
    byte[] content = Files.readAllBytes(Paths.get(arguments[0]));
    Configuration configuration = new HdfsConfiguration();
    AsyncFSOutput output =
        AsyncFSOutputHelper.createOutput(
            FileSystem.get(configuration),
            new Path(arguments[1]),
            /* overwrite= */ false,
            /* createParent= */ true,
            /* replication= */ (short) 1,
            Long.parseLong(arguments[2]),
            new NioEventLoopGroup(1, new DefaultThreadFactory("log", /* daemon= */ true)),
            NioSocketChannel.class,
            StreamSlowMonitor.create(configuration, "log"),
            /* noLocalWrite= */ false);
    for (int offset = 0; offset < content.length; offset += RECORD_BYTES) {
      output.write(content, offset, Math.min(RECORD_BYTES, content.length - offset));
      output.flush(true).get(2, TimeUnit.MINUTES);
    }
    Runtime.getRuntime().halt(0);
  }
}
