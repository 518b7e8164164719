package io.qjfs.journal.io;

import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.MembershipVersion;
import org.jspecify.annotations.Nullable;

/** Storage that survives a process restart but not a reboot, and is independent of the disk. */
public interface DurabilityStore {
  /** The durable state that a voter had when it last replied. */
  record DurabilityRecord(
      long journalNonce,
      long promisedEpoch,
      LogPosition position,
      MembershipVersion membershipVersion) {}

  /** Returns the durability record, or null if there is none. */
  @Nullable DurabilityRecord readRecord();

  /** Replaces the durability record atomically, without blocking. */
  void writeRecord(DurabilityRecord record);

  /** Removes the durability record. */
  void deleteRecord();
}
