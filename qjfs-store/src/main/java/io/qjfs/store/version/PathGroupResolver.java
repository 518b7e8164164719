package io.qjfs.store.version;

import io.qjfs.store.encoding.Name;
import io.qjfs.store.heap.NodeHeader;
import io.qjfs.store.heap.NodeHeap;
import io.qjfs.store.heap.NodePrefetcher;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.PathHint;
import io.qjfs.store.table.DirectoryRow;
import io.qjfs.store.table.RowReader;
import io.qjfs.store.tree.InteriorNode;
import io.qjfs.store.tree.LeafReader;
import java.util.Collection;

/**
 * Resolves a group of paths together, one tree node per round. One path is a chain of about twenty
 * dependent cache misses; the misses of different paths overlap. Not thread-safe.
 */
final class PathGroupResolver {
  private final AbstractView view;
  private final NodeHeap.Addresses heap;
  private final RowReader rows;
  private final LeafReader leafReader;
  private final NodePrefetcher prefetcher = new NodePrefetcher();
  private final Name name = new Name();

  PathGroupResolver(AbstractView view) {
    this.view = view;
    heap = view.tables.heap.newAddresses();
    rows = view.tables.directories.newReader();
    leafReader = new LeafReader(view.tables);
  }

  void resolvePaths(Collection<PathHint> hints) {
    PathHint[] active = hints.toArray(new PathHint[0]);
    for (PathHint hint : active) {
      hint.version = view.getVersion();
      hint.directories[0] = NamespaceView.ROOT_DIRECTORY;
      hint.nameEnd = hint.startOffset;
    }
    int activeCount = active.length;
    while (activeCount > 0) {
      activeCount = enterDirectories(active, activeCount);
      for (int i = 0; i < activeCount; i++) {
        prefetcher.prefetchStart(heap.getAddress(active[i].node));
      }
      for (int i = 0; i < activeCount; i++) {
        prefetcher.prefetchRemainder(heap.getAddress(active[i].node));
      }
      activeCount = searchNodes(active, activeCount);
      for (int i = 0; i < activeCount; i++) {
        prefetcher.prefetchLine(rows.getAddress(active[i].directories[active[i].nameDepth], 0));
      }
    }
  }

  private int enterDirectories(PathHint[] active, int activeCount) {
    int remainingCount = 0;
    for (int i = 0; i < activeCount; i++) {
      if (active[i].node != NodeHeap.NULL || enterDirectory(active[i])) {
        active[remainingCount++] = active[i];
      }
    }
    return remainingCount;
  }

  private int searchNodes(PathHint[] active, int activeCount) {
    int remainingCount = 0;
    for (int i = 0; i < activeCount; i++) {
      if (searchNode(active[i])) {
        active[remainingCount++] = active[i];
      }
    }
    return remainingCount;
  }

  /** Starts the search of the directory just found. Returns false if the path ends here. */
  private boolean enterDirectory(PathHint hint) {
    int directory = hint.directories[hint.nameDepth];
    hint.prefixDepth = hint.nameDepth;
    if (!DirectoryRow.isUnrestricted(view.getField(directory, DirectoryRow.IDENTITY))) {
      hint.restrictedDepthMask |= 1 << hint.nameDepth;
    }
    hint.node = DirectoryRow.getRoot(view.getField(directory, DirectoryRow.LINKS));
    return hint.node != NodeHeap.NULL && hint.moveToNextName();
  }

  /** Descends one node. Returns false at the leaf of the last name, or if a name is absent. */
  private boolean searchNode(PathHint hint) {
    long address = heap.getAddress(hint.node);
    boolean isInterior = NodeHeader.isInterior(address);
    if (!isInterior && hint.nameEnd == hint.endOffset) {
      return false;
    }
    name.setBytes(hint.bytes, hint.nameStart, hint.nameEnd - hint.nameStart);
    if (isInterior) {
      hint.node = InteriorNode.getChild(address, InteriorNode.findChildIndex(address, name));
      return true;
    }
    int index = leafReader.findEntry(address, name);
    int child =
        index < 0 ? NamespaceView.NO_DIRECTORY : leafReader.readSubdirectory(address, index);
    hint.directories[hint.nameDepth] = child;
    hint.node = NodeHeap.NULL;
    return child != NamespaceView.NO_DIRECTORY;
  }
}
