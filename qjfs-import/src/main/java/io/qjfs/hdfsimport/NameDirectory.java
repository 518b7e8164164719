package io.qjfs.hdfsimport;

import io.qjfs.common.StorageIdentity;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One of a NameNode's {@code dfs.namenode.name.dir} directories. It is only read. */
public record NameDirectory(Path path) {
  private static final Pattern IMAGE_NAME = Pattern.compile("fsimage_(\\d{19})");

  /** Returns the identifiers under which the DataNodes store this cluster's blocks. */
  public StorageIdentity readStorageIdentity() throws IOException {
    Path file = path.resolve("current", "VERSION");
    if (!Files.isRegularFile(file)) {
      throw new IOException(
          "%s is not a NameNode's directory: %s is missing".formatted(path, file));
    }
    Properties version = new Properties();
    try (var input = Files.newInputStream(file)) {
      version.load(input);
    }
    if (!"NAME_NODE".equals(version.getProperty("storageType"))
        || !version
            .keySet()
            .containsAll(List.of("clusterID", "blockpoolID", "namespaceID", "cTime"))) {
      throw new IOException("%s is not a NameNode's VERSION file: %s".formatted(file, version));
    }
    return new StorageIdentity(
        version.getProperty("clusterID"),
        version.getProperty("blockpoolID"),
        Integer.parseInt(version.getProperty("namespaceID")),
        Long.parseLong(version.getProperty("cTime")));
  }

  Path findLatestImage() throws IOException {
    List<MatchResult> images = listFiles(path, IMAGE_NAME);
    if (images.isEmpty()) {
      throw new IOException("There is no fsimage file in " + path.resolve("current"));
    }
    return path.resolve("current", images.getLast().group());
  }

  /** Returns whether a running NameNode holds the directory's lock. */
  boolean isInUse() throws IOException {
    try (FileChannel channel = FileChannel.open(path.resolve("in_use.lock"));
        FileLock lock = channel.tryLock(0, Long.MAX_VALUE, true)) {
      return lock == null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Returns the matching names in a storage directory's {@code current}, in ascending order. */
  static List<MatchResult> listFiles(Path directory, Pattern pattern) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("current"))) {
      return files
          .sorted()
          .map(file -> pattern.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(Matcher::toMatchResult)
          .toList();
    }
  }
}
