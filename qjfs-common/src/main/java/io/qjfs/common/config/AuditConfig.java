package io.qjfs.common.config;

import java.nio.file.Path;
import java.util.Optional;

/**
 * The {@code audit} section.
 *
 * @param enabled whether namespace servers log changes and denied calls
 * @param reads whether they also log the reads of paths. Set it to learn who reads what. It is not
 *     the default, because it triples the log. See journal/access-times.md.
 * @param directory where the files are written; by default {@code audit} in the data directory
 * @param maxFileBytes the size at which a new file is started
 * @param maxFiles the number of full files that are kept; a shorter file counts in proportion
 */
public record AuditConfig(
    @Default("true") boolean enabled,
    @Default("false") boolean reads,
    Optional<Path> directory,
    @Default("268435456") @Range(min = 1024) long maxFileBytes,
    @Range(min = 1) Optional<Integer> maxFiles) {
  private static final int MIN_DEFAULT_FILES = 8;
  private static final int FILE_SYSTEM_DIVISOR = 10;

  /** Returns the number of full files that are kept on any file system. */
  public int getMinRetainedFiles() {
    return maxFiles.orElse(MIN_DEFAULT_FILES);
  }

  /**
   * Returns the number of full files to keep. By default they take a tenth of the file system, as
   * far as that leaves half of it free.
   *
   * @param availableBytes the free space plus the size of the log
   */
  public long getRetainedFiles(long fileSystemBytes, long availableBytes) {
    long budgetBytes =
        Math.min(fileSystemBytes / FILE_SYSTEM_DIVISOR, availableBytes - fileSystemBytes / 2);
    return Math.max(getMinRetainedFiles(), maxFiles.isPresent() ? 0 : budgetBytes / maxFileBytes);
  }
}
