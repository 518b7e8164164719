package io.qjfs.faulttests.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable file or directory tree. Changes copy the path from the root. */
record ModelNode(
    long fileId,
    int permission,
    Map<Attribute, Long> attributes,
    @Nullable Lease lease,
    List<Long> blockIds,
    Map<String, ModelNode> children) {
  enum Attribute {
    TAG,
    QUOTA,
    ACL_USER,
    XATTR
  }

  /** The state of an open file. {@code holder} is null while its last block is being recovered. */
  record Lease(@Nullable String holder, boolean hasOpenBlock, long syncedLength) {}

  static ModelNode createDirectory(int permission) {
    return new ModelNode(Result.Status.DIRECTORY, permission, Map.of(), null, List.of(), Map.of());
  }

  static ModelNode createFile(long fileId, int permission, String holder) {
    return new ModelNode(
        fileId, permission, Map.of(), new Lease(holder, false, 0), List.of(), Map.of());
  }

  boolean isDirectory() {
    return fileId == Result.Status.DIRECTORY;
  }

  boolean isOpen() {
    return lease != null;
  }

  boolean isRecovering() {
    return lease != null && lease.holder() == null;
  }

  /** Returns the length, to which an open block contributes only its synced part. */
  long getLength() {
    return lease != null && lease.hasOpenBlock()
        ? (blockIds.size() - 1) * NamespaceModel.BLOCK_LENGTH + lease.syncedLength()
        : blockIds.size() * NamespaceModel.BLOCK_LENGTH;
  }

  /** Returns 0 for an attribute that is not set. */
  long getAttribute(Attribute attribute) {
    return attributes.getOrDefault(attribute, 0L);
  }

  ModelNode withAttribute(Attribute attribute, long value) {
    Map<Attribute, Long> newAttributes = new HashMap<>(attributes);
    newAttributes.put(attribute, value);
    newAttributes.remove(attribute, 0L);
    return new ModelNode(fileId, permission, newAttributes, lease, blockIds, children);
  }

  ModelNode withPermission(int newPermission) {
    return new ModelNode(fileId, newPermission, attributes, lease, blockIds, children);
  }

  ModelNode withBlocks(List<Long> newBlockIds, @Nullable Lease newLease) {
    return new ModelNode(fileId, permission, attributes, newLease, newBlockIds, children);
  }

  /** Returns this file, closed, with its first {@code blockCount} blocks. */
  ModelNode closeFile(int blockCount) {
    return withBlocks(blockIds.subList(0, blockCount), null);
  }

  /** Returns the paths of the descendants that satisfy {@code condition}. */
  List<List<String>> findPaths(Predicate<ModelNode> condition) {
    List<List<String>> paths = new ArrayList<>();
    children.forEach(
        (name, child) -> {
          if (condition.test(child)) {
            paths.add(List.of(name));
          }
          for (List<String> path : child.findPaths(condition)) {
            paths.add(Stream.concat(Stream.of(name), path.stream()).toList());
          }
        });
    return paths;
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
    return new ModelNode(fileId, permission, attributes, lease, blockIds, newChildren);
  }
}
