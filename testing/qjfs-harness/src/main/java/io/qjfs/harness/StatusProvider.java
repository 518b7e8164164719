package io.qjfs.harness;

import java.io.IOException;
import java.nio.file.Path;

/** A service that runs {@code qjfs cluster status} in this JVM; a new one costs a second of CPU. */
public interface StatusProvider {
  String getStatusJson(Path clusterDirectory) throws IOException;
}
