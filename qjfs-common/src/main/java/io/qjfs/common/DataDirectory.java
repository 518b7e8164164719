package io.qjfs.common;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.LoggerFactory;

/**
 * A server's data directory, locked against other processes until it is closed. Its {@code VERSION}
 * file records the format version, the cluster ID, the server ID and their checksum.
 */
public final class DataDirectory implements Closeable {
  /** Starts the name of a file that keeps what a forced claim has removed. */
  public static final String ROLLBACK_COPY_PREFIX = "before-rollback-";

  private static final int FORMAT_VERSION = 1;
  private static final String VERSION_FILE = "VERSION";
  private static final String LOCK_FILE = "lock";
  private static final Set<String> IGNORED_NAMES =
      Set.of(LOCK_FILE, VERSION_FILE + ".tmp", "lost+found");

  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /** Initializes and locks a directory that is missing or holds no data; refuses any other. */
  public static DataDirectory format(Path path, String clusterId, String serverId)
      throws IOException {
    checkEmpty(path);
    return open(path, clusterId, serverId);
  }

  /** Throws unless {@link #format} would accept {@code path}. */
  public static void checkEmpty(Path path) throws IOException {
    if (!isEmpty(path) && !isUnfinished(path)) {
      throw new IOException("Refusing to format %s: the directory is not empty".formatted(path));
    }
  }

  /**
   * Locks the directory. A missing or empty one, as after a disk replacement, is adopted. One that
   * belongs to another cluster or server, or has a newer format, is refused.
   */
  public static DataDirectory open(Path path, String clusterId, String serverId)
      throws IOException {
    Path versionFile = path.resolve(VERSION_FILE);
    if (!isEmpty(path) && !Files.exists(versionFile)) {
      throw new IOException(
          "%s is not a qjfs data directory: it is not empty and has no %s file"
              .formatted(path, VERSION_FILE));
    }
    PrivateFiles.createDirectory(path);
    FileChannel lockChannel =
        PrivateFiles.openFile(
            path.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (!tryLock(lockChannel)) {
        throw new IOException("Data directory %s is locked by another process".formatted(path));
      }
      checkOrWriteVersionFile(versionFile, clusterId, serverId);
      return new DataDirectory(path, lockChannel);
    } catch (IOException | RuntimeException e) {
      lockChannel.close();
      throw e;
    }
  }

  /** Undoes {@link #format}. Fails if a file has been stored in a subdirectory since. */
  public void revertFormat() throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      for (Path entry : entries.filter(entry -> !entry.endsWith("lost+found")).toList()) {
        Files.delete(entry);
      }
    }
  }

  public Path getPath() {
    return path;
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private static boolean isEmpty(Path path) throws IOException {
    if (Files.notExists(path)) {
      return true;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.allMatch(entry -> IGNORED_NAMES.contains(entry.getFileName().toString()));
    }
  }

  /** Returns whether {@code path} holds only what an interrupted format or restore leaves. */
  private static boolean isUnfinished(Path path) throws IOException {
    return Files.exists(path.resolve(VERSION_FILE)) && !containsData(path);
  }

  private static boolean containsData(Path directory) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        String name = entry.getFileName().toString();
        boolean isIgnored =
            IGNORED_NAMES.contains(name) || name.equals(VERSION_FILE) || name.endsWith(".tmp");
        if (!isIgnored
            && (Files.isDirectory(entry) ? containsData(entry) : Files.size(entry) > 0)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the {@code VERSION} file of {@code path} if it is missing or fails its checksum. */
  public static Optional<Path> findDamagedVersionFile(Path path) throws IOException {
    Path file = path.resolve(VERSION_FILE);
    String content = Files.exists(file) ? Files.readString(file, ISO_8859_1) : "";
    String properties = content.substring(0, Math.max(0, content.lastIndexOf("checksum=")));
    return content.equals(properties + formatChecksumLine(properties))
        ? Optional.empty()
        : Optional.of(file);
  }

  private static String formatChecksumLine(String properties) {
    CRC32C checksum = new CRC32C();
    checksum.update(properties.getBytes(ISO_8859_1));
    return "checksum=%08x\n".formatted(checksum.getValue());
  }

  /** Either the properties or their checksum identify the owner, so damage to one is repaired. */
  private static void checkOrWriteVersionFile(Path file, String clusterId, String serverId)
      throws IOException {
    String properties =
        "format-version=%d\ncluster-id=%s\nserver-id=%s\n"
            .formatted(FORMAT_VERSION, clusterId, serverId);
    String checksumLine = formatChecksumLine(properties);
    if (Files.exists(file)) {
      String content = Files.readString(file, ISO_8859_1);
      if (content.equals(properties + checksumLine)) {
        return;
      }
      if (!content.startsWith(properties) && !content.endsWith(checksumLine)) {
        checkProperties(file, content, clusterId, serverId);
      }
      LoggerFactory.getLogger(DataDirectory.class).warn("Rewriting the damaged file {}", file);
    }
    PrivateFiles.writeFile(file, properties + checksumLine);
    PrivateFiles.syncDirectory(file.resolveSibling(".."));
  }

  private static void checkProperties(Path file, String content, String clusterId, String serverId)
      throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(content));
    if (!properties.containsKey("format-version")) {
      throw new IOException(
          "%s is damaged and identifies no server. Start the server with an empty directory, as after a disk replacement."
              .formatted(file));
    }
    checkProperty(
        file,
        properties,
        "format-version",
        Integer.toString(FORMAT_VERSION),
        "has a format that this release cannot read");
    checkProperty(file, properties, "cluster-id", clusterId, "belongs to another cluster");
    checkProperty(file, properties, "server-id", serverId, "belongs to another server");
  }

  private static void checkProperty(
      Path file, Properties properties, String key, String expected, String problem)
      throws IOException {
    String actual = properties.getProperty(key);
    if (!expected.equals(actual)) {
      throw new IOException(
          "Data directory %s %s: %s=%s, expected %s"
              .formatted(file.getParent(), problem, key, actual, expected));
    }
  }
}
