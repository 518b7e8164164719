package io.qjfs.faulttests.history;

import java.util.List;

/** The part of a reply that the model predicts. */
public sealed interface Result {
  /** Success of a call that returns true or nothing. */
  Result TRUE = new Returned(true);

  Result FALSE = new Returned(false);
  Result NOT_FOUND = new NotFound();
  Result RECOVERY_STARTED = new RecoveryStarted();
  Result UNKNOWN = new Unknown();

  record Returned(boolean value) implements Result {}

  /** The inode ID from create or append, or the block ID from addBlock. */
  record Allocated(long id) implements Result {}

  /** An exception, by its class name without the package. */
  record Failure(String exceptionName) implements Result {}

  /** The empty reply of getFileInfo and getListing. */
  record NotFound() implements Result {}

  /** No reply. The call takes effect at any time after its start, or never. */
  record Unknown() implements Result {}

  /** The reply false of recoverLease, which unlike other such replies has an effect. */
  record RecoveryStarted() implements Result {}

  /** The number in an ACL or an extended attribute, or 0 without one. */
  record Value(long value) implements Result {}

  record Statuses(List<Status> statuses) implements Result {}

  record Summary(long fileCount, long directoryCount, long length, long quota) implements Result {}

  record Blocks(List<Long> blockIds, boolean open) implements Result {}

  /** One inode. {@code fileId} is {@link #DIRECTORY} for a directory. */
  record Status(String name, long fileId, int permission, long tag, long length) {
    public static final long DIRECTORY = -1;
  }
}
