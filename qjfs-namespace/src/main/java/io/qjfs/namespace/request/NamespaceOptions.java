package io.qjfs.namespace.request;

import io.qjfs.protocol.auth.Caller;
import java.time.Duration;

/**
 * Settings of the client methods.
 *
 * @param superuser the user who passes every permission check
 * @param supergroup the group whose members pass every permission check
 * @param leaseSoftLimit time without renewal after which another client may take over a file
 * @param leaseHardLimit time without renewal after which the server recovers and closes a file
 * @param trashInterval the trash interval announced to clients; zero leaves it to each client
 * @param closeWaitsForReport whether {@code complete} requires a report of the last block
 */
public record NamespaceOptions(
    String superuser,
    String supergroup,
    int defaultReplication,
    long defaultBlockSize,
    long minBlockSize,
    int maxDirectoryEntries,
    Duration leaseSoftLimit,
    Duration leaseHardLimit,
    Duration trashInterval,
    boolean closeWaitsForReport) {
  /** Returns the defaults of Apache HDFS. */
  public static NamespaceOptions createDefault(String superuser) {
    return new NamespaceOptions(
        superuser,
        "supergroup",
        3,
        128L << 20,
        1L << 20,
        1 << 20,
        Duration.ofMinutes(1),
        Duration.ofMinutes(20),
        Duration.ZERO,
        true);
  }

  public boolean isSuperuser(Caller caller) {
    return caller.user().equals(superuser) || caller.groups().contains(supergroup);
  }
}
