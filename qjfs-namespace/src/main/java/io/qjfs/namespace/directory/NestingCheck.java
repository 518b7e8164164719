package io.qjfs.namespace.directory;

import io.qjfs.namespace.request.Limits;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Enforces {@link Limits#MAX_DIRECTORY_DEPTH} for a moved directory. A height bound includes
 * removed levels, so the check lists the directories whose bounds exceed the limit. Sequencer only.
 */
final class NestingCheck {
  /** Bounds the sequencer's work. Beyond it, the height bound decides. */
  static final int MAX_ENTRY_COUNT = 4 * Limits.MAX_DIRECTORY_DEPTH;

  /** A directory to list, and its depth after the move. */
  private record Listing(int directory, int depth) {}

  private final NamespaceView view;
  private final Deque<Listing> listings = new ArrayDeque<>();
  private int entryCount;

  private NestingCheck(NamespaceView view) {
    this.view = view;
  }

  static void checkMove(NamespaceView view, int directory, int newDepth) throws RemoteError {
    long depthBound = (long) newDepth + view.getHeightBound(directory);
    if (depthBound > Limits.MAX_DIRECTORY_DEPTH
        && !new NestingCheck(view).isWithinLimit(directory, newDepth)) {
      Limits.checkRange("Directory depth", depthBound, 1, Limits.MAX_DIRECTORY_DEPTH);
    }
  }

  private boolean isWithinLimit(int directory, int depth) {
    Inode flyweight = new Inode();
    listings.add(new Listing(directory, depth));
    while (!listings.isEmpty() && entryCount <= MAX_ENTRY_COUNT) {
      Listing listing = listings.removeLast();
      if (listing.depth() > Limits.MAX_DIRECTORY_DEPTH) {
        return false;
      }
      view.list(
          listing.directory(),
          new byte[0],
          flyweight,
          entry -> visitEntry(entry, listing.depth() + 1));
    }
    return entryCount <= MAX_ENTRY_COUNT;
  }

  private boolean visitEntry(Inode entry, int depth) {
    if (entry.isDirectory()
        && view.getHeightBound(entry.getDirectory()) > Limits.MAX_DIRECTORY_DEPTH - depth) {
      listings.add(new Listing(entry.getDirectory(), depth));
    }
    return ++entryCount <= MAX_ENTRY_COUNT;
  }
}
