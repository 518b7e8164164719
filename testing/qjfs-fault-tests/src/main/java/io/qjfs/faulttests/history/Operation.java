package io.qjfs.faulttests.history;

import java.util.List;

/** A ClientProtocol request. A path is a list of names below the model's root. */
public sealed interface Operation {
  List<String> path();

  /** An operation that never changes the namespace. */
  sealed interface Read extends Operation {}

  /** A call of the lease holder, which finds its file by inode ID. */
  sealed interface Write extends Operation {
    long fileId();
  }

  /** A change of one existing inode's attributes. Stored numbers are positive. */
  sealed interface AttributeChange extends Operation {}

  record GetAcl(List<String> path) implements Read {}

  record GetXattr(List<String> path) implements Read {}

  record GetFileInfo(List<String> path) implements Read {}

  record GetListing(List<String> path) implements Read {}

  record GetContentSummary(List<String> path) implements Read {}

  record GetBlockLocations(List<String> path) implements Read {}

  record Mkdirs(List<String> path, int permission, boolean createParent) implements Operation {}

  record Create(List<String> path, int permission, boolean createParent, boolean overwrite)
      implements Operation {}

  /** Commits the block {@code previousBlockId}, unless that is 0, and allocates another. */
  record AddBlock(List<String> path, long fileId, long previousBlockId) implements Write {}

  /** Commits the block {@code lastBlockId}, unless that is 0, and closes the file. */
  record Complete(List<String> path, long fileId, long lastBlockId) implements Write {}

  record Fsync(List<String> path, long fileId, long lastBlockLength) implements Write {}

  record Append(List<String> path) implements Operation {}

  /** Truncates at a block boundary. */
  record Truncate(List<String> path, int blockCount) implements Operation {}

  /** Moves the blocks of {@code source}, which has the same parent, to the end of the file. */
  record Concat(List<String> path, List<String> source) implements Operation {}

  record RecoverLease(List<String> path) implements Operation {}

  record Rename(List<String> path, List<String> destination) implements Operation {}

  record Rename2(List<String> path, List<String> destination, boolean overwrite)
      implements Operation {}

  record Delete(List<String> path, boolean recursive) implements Operation {}

  record SetPermission(List<String> path, int permission) implements AttributeChange {}

  /** Stores a positive number in the inode's access time, through setTimes. */
  record SetTag(List<String> path, long tag) implements AttributeChange {}

  /** Sets a name quota that is too large to be reached. */
  record SetQuota(List<String> path, long quota) implements AttributeChange {}

  /** Sets an ACL with one named user, no group access and the resulting permission 0750. */
  record SetAcl(List<String> path, long user) implements AttributeChange {}

  record RemoveAcl(List<String> path) implements AttributeChange {}

  record SetXattr(List<String> path, long value, boolean replace) implements AttributeChange {}

  record RemoveXattr(List<String> path) implements AttributeChange {}
}
