package io.qjfs.common.config;

import java.nio.file.Path;
import java.time.Duration;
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
 * @param retention without {@code maxFiles}, the age up to which files may exceed their share of
 *     the disk
 */
public record AuditConfig(
    @Default("true") boolean enabled,
    @Default("false") boolean reads,
    Optional<Path> directory,
    @Default("268435456") @Range(min = 1024) long maxFileBytes,
    @Range(min = 1) Optional<Integer> maxFiles,
    @Default("30d") Duration retention) {
  private static final int MIN_DEFAULT_FILES = 8;
  private static final int FILE_SYSTEM_DIVISOR = 10;

  /** Returns the number of full files that are kept on any file system. */
  public int getMinRetainedFiles() {
    return maxFiles.orElse(MIN_DEFAULT_FILES);
  }

  /**
   * Returns how many full files may be as new as a file of {@code age} that is kept. By default
   * they leave half of the file system free, and beyond the retention they take at most a tenth.
   *
   * @param availableBytes the free space plus the size of the log
   */
  public long getRetainedFiles(long fileSystemBytes, long availableBytes, Duration age) {
    long budgetBytes = availableBytes - fileSystemBytes / 2;
    if (age.compareTo(retention) >= 0) {
      budgetBytes = Math.min(fileSystemBytes / FILE_SYSTEM_DIVISOR, budgetBytes);
    }
    return Math.max(getMinRetainedFiles(), maxFiles.isPresent() ? 0 : budgetBytes / maxFileBytes);
  }
}
