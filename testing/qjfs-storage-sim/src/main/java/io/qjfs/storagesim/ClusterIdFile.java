package io.qjfs.storagesim;

import io.qjfs.common.PrivateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The HDFS cluster ID under which the nodes store their replicas. Thread-safe. */
final class ClusterIdFile {
  private final Path file;
  private @Nullable String clusterId;

  ClusterIdFile(Path dataDirectory) {
    file = dataDirectory.resolve("cluster-id");
  }

  /** Returns the stored ID. Like a new DataNode, a new directory stores the first server's ID. */
  synchronized String getOrStoreId(String serverClusterId) {
    if (clusterId == null) {
      try {
        if (Files.notExists(file)) {
          PrivateFiles.writeFile(file, serverClusterId);
        }
        clusterId = Files.readString(file);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return clusterId;
  }
}
