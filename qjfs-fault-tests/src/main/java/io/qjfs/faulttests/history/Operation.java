package io.qjfs.faulttests.history;

import java.util.List;

/** A ClientProtocol request. A path is a list of names below the model's root. */
public sealed interface Operation {
  List<String> path();

  /** An operation that never changes the namespace. */
  sealed interface Read extends Operation {}

  record GetFileInfo(List<String> path) implements Read {}

  record GetListing(List<String> path) implements Read {}

  record GetContentSummary(List<String> path) implements Read {}

  record GetBlockLocations(List<String> path) implements Read {}

  record Mkdirs(List<String> path, int permission, boolean createParent) implements Operation {}

  record Create(List<String> path, int permission, boolean createParent, boolean overwrite)
      implements Operation {}

  /** Commits the block {@code previousBlockId}, unless that is 0, and allocates another. */
  record AddBlock(List<String> path, long fileId, long previousBlockId) implements Operation {}

  /** Commits the block {@code lastBlockId}, unless that is 0, and closes the file. */
  record Complete(List<String> path, long fileId, long lastBlockId) implements Operation {}

  record Rename(List<String> path, List<String> destination) implements Operation {}

  record Rename2(List<String> path, List<String> destination, boolean overwrite)
      implements Operation {}

  record Delete(List<String> path, boolean recursive) implements Operation {}

  record SetPermission(List<String> path, int permission) implements Operation {}

  /** Stores a positive number in the inode's access time, through setTimes. */
  record SetTag(List<String> path, long tag) implements Operation {}
}
