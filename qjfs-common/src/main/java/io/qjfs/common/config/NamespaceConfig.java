package io.qjfs.common.config;

import java.time.Duration;
import java.util.Optional;

/**
 * The {@code namespace} section.
 *
 * @param superuser the user who passes every permission check; by default the server's own user
 * @param supergroup the group whose members pass every permission check
 * @param leaseSoftLimit time without renewal after which another client may take over a file
 * @param leaseHardLimit time without renewal after which the server recovers and closes a file
 * @param trashInterval the trash interval announced to clients; zero leaves it to each client
 * @param closeWaitsForReport false saves each close up to one incremental report interval, so set
 *     it where storage nodes batch their reports. It is not the default, because the report is the
 *     only check of the length that the writer names. See journal/replica-waits.md.
 * @param accessTimePrecision a read updates an access time that is older than this; zero disables
 *     the updates
 */
public record NamespaceConfig(
    Optional<String> superuser,
    @Default("supergroup") String supergroup,
    @Default("3") @Range(min = 1, max = 512) int defaultReplication,
    @Default("134217728") @Range(min = 1, max = 1L << 40) long defaultBlockSize,
    @Default("1048576") @Range(max = 1L << 40) long minBlockSize,
    @Default("1048576") @Range(min = 1) int maxDirectoryEntries,
    @Default("1m") @Range(min = 1) Duration leaseSoftLimit,
    @Default("20m") @Range(min = 1000) Duration leaseHardLimit,
    @Default("0s") Duration trashInterval,
    @Default("true") boolean closeWaitsForReport,
    @Default("1d") Duration accessTimePrecision) {

  public NamespaceConfig {
    // A client demands a multiple of its checksum chunk.
    if (defaultBlockSize < minBlockSize || defaultBlockSize % 512 != 0) {
      throw new InvalidValueException(
          "default-block-size", "expected a multiple of 512 that is at least min-block-size");
    }
  }

  public String getSuperuser() {
    return superuser.orElseGet(() -> System.getProperty("user.name"));
  }
}
