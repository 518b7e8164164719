package io.qjfs.faulttests.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An immutable file or directory tree. Changes copy the path from the root. */
record ModelNode(
    long fileId,
    int permission,
    long tag,
    boolean open,
    List<Long> blockIds,
    Map<String, ModelNode> children) {

  static ModelNode createDirectory(int permission) {
    return new ModelNode(Result.Status.DIRECTORY, permission, 0, false, List.of(), Map.of());
  }

  static ModelNode createFile(long fileId, int permission) {
    return new ModelNode(fileId, permission, 0, true, List.of(), Map.of());
  }

  boolean isDirectory() {
    return fileId == Result.Status.DIRECTORY;
  }

  /** Returns the committed length, which excludes the last block of an open file. */
  long getLength() {
    return Math.max(0, blockIds.size() - (open ? 1 : 0)) * NamespaceModel.BLOCK_LENGTH;
  }

  ModelNode withAttributes(int newPermission, long newTag) {
    return new ModelNode(fileId, newPermission, newTag, open, blockIds, children);
  }

  ModelNode withBlocks(List<Long> newBlockIds, boolean newOpen) {
    return new ModelNode(fileId, permission, tag, newOpen, newBlockIds, children);
  }

  @Nullable ModelNode findNode(List<String> path) {
    ModelNode node = this;
    for (int depth = 0; depth < path.size() && node != null; depth++) {
      node = node.children.get(path.get(depth));
    }
    return node;
  }

  boolean hasParentOf(List<String> path) {
    return findNode(path.subList(0, path.size() - 1)) != null;
  }

  boolean hasFileAsAncestorOf(List<String> path) {
    ModelNode node = this;
    for (int depth = 0; depth < path.size() && node != null; depth++) {
      if (!node.isDirectory()) {
        return true;
      }
      node = node.children.get(path.get(depth));
    }
    return false;
  }

  /** Stores {@code node} at {@code path}, whose parent must exist. Null removes the path. */
  ModelNode withNode(List<String> path, @Nullable ModelNode node) {
    Map<String, ModelNode> newChildren = new HashMap<>(children);
    newChildren.compute(
        path.getFirst(),
        (_, child) ->
            path.size() == 1
                ? node
                : Objects.requireNonNull(child).withNode(path.subList(1, path.size()), node));
    return new ModelNode(fileId, permission, tag, open, blockIds, newChildren);
  }
}
