package io.qjfs.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.store.Inode;
import io.qjfs.store.NamespaceView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;

/** A depth-first search of a subtree, in slices that may use different views. Not thread-safe. */
final class FileScan {
  private record Position(VisitedDirectory directory, byte[] startAfter) {}

  /** The entries that {@link #filter} has accepted. */
  final List<String> paths = new ArrayList<>();

  private final BiPredicate<CallContext, Inode> filter;

  /**
   * The last visited entry, relative to the root, with a final slash if its children come next.
   * Unlike a directory number, it is valid in any view.
   */
  private String cookie;

  private int remainingWork;

  FileScan(String cookie, BiPredicate<CallContext, Inode> filter) {
    this.cookie = cookie;
    this.filter = filter;
  }

  String getCookie() {
    return cookie;
  }

  /** Returns whether the scan has ended. */
  boolean scanEntries(CallContext context, VisitedDirectory root, int workLimit) {
    Deque<Position> positions = resolveCookie(context, root);
    Inode entry = context.scratchInode;
    remainingWork = workLimit;
    while (remainingWork-- > 0) {
      Position position = positions.getLast();
      VisitedDirectory directory = position.directory();
      int initialWork = remainingWork;
      context
          .getView()
          .list(
              directory.number(),
              position.startAfter(),
              entry,
              _ -> {
                remainingWork -= 1 + entry.getBlockCount();
                if (filter.test(context, entry)) {
                  paths.add(directory.formatPath(new String(entry.getName(), UTF_8)));
                }
                return remainingWork > 0 && !entry.isDirectory();
              });
      if (remainingWork < initialWork) {
        advancePositions(positions, entry.getName(), entry.getDirectory());
      } else if (positions.size() > 1) {
        positions.removeLast();
      } else {
        cookie = formatCookie(positions);
        return true;
      }
    }
    cookie = formatCookie(positions);
    return false;
  }

  private Deque<Position> resolveCookie(CallContext context, VisitedDirectory root) {
    Deque<Position> positions = new ArrayDeque<>(List.of(new Position(root, new byte[0])));
    int directory = root.number();
    for (int start = 0; start < cookie.length() && directory != NamespaceView.NO_DIRECTORY; ) {
      int separator = cookie.indexOf('/', start);
      int end = separator < 0 ? cookie.length() : separator;
      byte[] name = cookie.substring(start, end).getBytes(UTF_8);
      directory =
          separator >= 0 && context.getView().lookup(directory, name, context.scratchInode)
              ? context.scratchInode.getDirectory()
              : NamespaceView.NO_DIRECTORY;
      advancePositions(positions, name, directory);
      start = end + 1;
    }
    return positions;
  }

  /**
   * Moves past {@code name} in the deepest directory, and enters {@code subdirectory} if there is
   * one.
   */
  private static void advancePositions(Deque<Position> positions, byte[] name, int subdirectory) {
    VisitedDirectory parent = positions.removeLast().directory();
    positions.add(new Position(parent, name));
    if (subdirectory != NamespaceView.NO_DIRECTORY) {
      positions.add(
          new Position(
              new VisitedDirectory(parent, new String(name, UTF_8), subdirectory), new byte[0]));
    }
  }

  private static String formatCookie(Deque<Position> positions) {
    return positions.stream()
        .map(position -> new String(position.startAfter(), UTF_8))
        .collect(Collectors.joining("/"));
  }
}
