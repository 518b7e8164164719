package io.qjfs.store.tree;

/**
 * One slot of an interior node, on the heap while nodes are split, merged or bulk-loaded.
 *
 * @param separator not above any name in the subtree, and above every name before it
 */
public record Subtree(byte[] separator, int node, int entryCount) {
  Subtree withSeparator(byte[] newSeparator) {
    return new Subtree(newSeparator, node, entryCount);
  }
}
