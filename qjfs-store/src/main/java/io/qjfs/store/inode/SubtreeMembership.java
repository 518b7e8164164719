package io.qjfs.store.inode;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides for many directories whether they are in one subtree. It caches the result for some of
 * their distant ancestors, because renames can nest directories without limit. Valid while the view
 * is unchanged. Not thread-safe.
 */
public final class SubtreeMembership {
  private static final int MIN_CACHED_DISTANCE = 256;
  private static final int MAX_CACHED_COUNT = 1 << 16;

  private final NamespaceView view;
  private final int root;
  private final Map<Integer, Boolean> results = new HashMap<>();

  public SubtreeMembership(NamespaceView view, int root) {
    this.view = view;
    this.root = root;
  }

  /** Returns whether {@code directory} is the root or is below it. */
  public boolean containsDirectory(int directory) {
    List<Integer> distantAncestors = new ArrayList<>();
    int ancestor = directory;
    for (int distance = 1;
        ancestor != NamespaceView.NO_DIRECTORY
            && ancestor != root
            && (results.isEmpty() || !results.containsKey(ancestor));
        distance++) {
      if (distance >= MIN_CACHED_DISTANCE && Integer.bitCount(distance) == 1) {
        distantAncestors.add(ancestor);
      }
      ancestor = view.getParent(ancestor);
    }
    boolean result = ancestor != NamespaceView.NO_DIRECTORY && results.getOrDefault(ancestor, true);
    if (results.size() < MAX_CACHED_COUNT) {
      distantAncestors.forEach(distantAncestor -> results.put(distantAncestor, result));
    }
    return result;
  }
}
