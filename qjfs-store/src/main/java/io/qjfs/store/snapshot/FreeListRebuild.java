package io.qjfs.store.snapshot;

import io.qjfs.store.encoding.StoreFormatException;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodeReferences;
import io.qjfs.store.heap.UsedGranules;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the free space of a retained heap while the store runs. New nodes are allocated above the
 * retained ones, and a snapshot of the first version keeps those in place until they are marked.
 */
public final class FreeListRebuild implements AutoCloseable {
  private final NodeHeap heap;
  private final PinnedSnapshot snapshot;
  private final long topGranule;

  /** {@code snapshot}, which it owns, precedes every change of the retained heap. */
  public FreeListRebuild(NodeHeap heap, PinnedSnapshot snapshot) {
    this.heap = heap;
    this.snapshot = snapshot;
    topGranule = heap.getTopGranule();
  }

  /** Leaves the gaps to {@link NodeHeap#freeRetainedGaps}. Any thread, once. */
  public void markNodes(int threadCount) throws IOException {
    var used = new UsedGranules(topGranule);
    try (snapshot) {
      used.populatePages();
      List<Marker> markers = Stream.generate(() -> new Marker(used)).limit(threadCount).toList();
      snapshot.walkTrees(markers.stream().map(marker -> marker.walker).toList());
      markers.forEach(Marker::finishRun);
    } catch (IOException | StoreFormatException e) {
      used.close();
      throw new IOException("Cannot mark the retained nodes: " + e.getMessage(), e);
    }
    heap.setRetainedNodes(used);
  }

  @Override
  public void close() {
    snapshot.close();
  }

  /** Marks one thread's share of the nodes, a run of adjacent ones at a time. */
  private final class Marker {
    private final UsedGranules used;
    private final NodeHeap.Addresses addresses = heap.newAddresses();
    private final TreeWalker walker = new TreeWalker(heap, topGranule, this::markNode);
    private long runStart;
    private long runEnd;

    Marker(UsedGranules used) {
      this.used = used;
    }

    private void markNode(int node) {
      long start = NodeReferences.toGranule(node);
      int sizeBytes = NodeHeader.getSizeBytes(addresses.getAddress(node));
      int granules = NodeReferences.getAllocatedGranules(start, sizeBytes);
      if (start != runEnd) {
        finishRun();
        runStart = start;
      }
      runEnd = start + granules;
    }

    void finishRun() {
      if (runEnd > runStart) {
        used.markGranules(runStart, runEnd);
        runStart = runEnd;
      }
    }
  }
}
