package io.qjfs.simulation.fault;

/**
 * What can go wrong on one machine. Types that do not apply to the drawn machine have no effect.
 */
enum FaultType {
  KILL,
  POWER_LOSS,
  KILL_ALL,
  POWER_LOSS_ALL,
  PAUSE,
  SUSPEND,
  STOPPED_CLOCK,
  FAST_CLOCK,
  ISOLATION,
  PARTITION,
  ONE_WAY_PARTITION,
  DELAYED_PACKETS,
  EMPTY_DISK,

  // Journal servers only.
  FORMATTED_DISK,
  FOREIGN_DISK,
  OLD_DISK,
  SWITCHED_MACHINE,
  FLIPPED_BIT,
  DELETED_SEGMENT,
  FULL_DISK,
  FAILING_SYNC,
  STALLED_DISK,
  CRASH_AT_DISK_OPERATION,

  // Namespace servers only.
  PAUSE_WITH_RESETS,
  STALLED_SEQUENCER,
  CLIENT_PARTITION,
  PARTIAL_CLIENT_PARTITION,
  STORAGE_PARTITION,
  HANDOVER
}
