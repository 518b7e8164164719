package io.qjfs.faulttests.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileUtil;

/** Modifies the files of a stopped server. */
public final class DiskDamage {
  public static final String SEGMENT_PREFIX = "segment-";
  public static final String CHECKPOINT_PREFIX = "checkpoint-";

  private static final int MAXIMUM_TORN_BYTES = 4096;

  private DiskDamage() {}

  /**
   * Returns the non-empty files below {@code directory} with {@code namePrefix}, sorted by path.
   */
  public static List<Path> listFiles(Path directory, String namePrefix) throws IOException {
    try (Stream<Path> files =
        Files.find(
            directory,
            Integer.MAX_VALUE,
            (path, attributes) ->
                attributes.isRegularFile()
                    && attributes.size() > 0
                    && String.valueOf(path.getFileName()).startsWith(namePrefix))) {
      return files.sorted().toList();
    }
  }

  /** Inverts a random bit before the file's trailing zeros. Returns a description. */
  public static String flipBit(Path file, RandomGenerator random) throws IOException {
    byte[] content = Files.readAllBytes(file);
    int offset = random.nextInt(getUsedLength(content));
    content[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    replaceFile(file, content);
    return "file=%s, offset=%d".formatted(file.getFileName(), offset);
  }

  /** Zeroes the last written bytes of the newest journal segment. Returns a description. */
  public static String tearTail(Path dataDirectory, RandomGenerator random) throws IOException {
    Path file = listFiles(dataDirectory, SEGMENT_PREFIX).getLast();
    byte[] content = Files.readAllBytes(file);
    int usedLength = getUsedLength(content);
    int tornLength = 1 + random.nextInt(Math.min(usedLength, MAXIMUM_TORN_BYTES));
    Arrays.fill(content, usedLength - tornLength, usedLength, (byte) 0);
    replaceFile(file, content);
    return "file=%s, tornBytes=%d".formatted(file.getFileName(), tornLength);
  }

  /** Replaces {@code destination} with a copy of {@code source}. */
  public static void copyDirectory(Path source, Path destination) throws IOException {
    FileUtil.fullyDelete(destination.toFile());
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, destination.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  /** Writes a new inode, because servers may share a generated checkpoint through hard links. */
  private static void replaceFile(Path file, byte[] content) throws IOException {
    Files.delete(file);
    Files.write(file, content);
  }

  /** Returns the length without trailing zeros, but at least 1. */
  private static int getUsedLength(byte[] content) {
    int length = content.length;
    while (length > 1 && content[length - 1] == 0) {
      length--;
    }
    return length;
  }
}
