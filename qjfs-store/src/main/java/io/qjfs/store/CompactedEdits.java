package io.qjfs.store;

/**
 * Consecutive edits from {@link NamespaceStore#compactEdits}, to be replayed once on that store.
 */
public final class CompactedEdits {
  final ByteWriter primitives = new ByteWriter();

  /** The block events of the folded primitives. */
  final BlockEventQueue blockEvents = new BlockEventQueue(BlockListener.NONE);

  /** The highest block ID and generation stamp in the folded primitives. */
  final Counters counters = new Counters();

  CompactedEdits() {}
}
