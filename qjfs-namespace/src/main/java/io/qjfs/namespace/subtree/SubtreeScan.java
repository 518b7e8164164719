package io.qjfs.namespace.subtree;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A depth-first scan in slices, each of which may use another view. Its memory is bounded at any
 * depth: where the path gets too long, an <em>anchor</em>, which is a directory's number and inode
 * ID, replaces the second half of the path. Not thread-safe.
 */
public final class SubtreeScan {
  /** Receives an entry of {@code parent}. It must not use {@link CallContext#scratchInode}. */
  @FunctionalInterface
  public interface Visitor {
    void visitEntry(VisitedDirectory parent, String name, Inode entry);
  }

  /**
   * No name contains a colon. The groups are the number, the inode ID and the last visited name.
   */
  private static final Pattern ANCHOR =
      Pattern.compile(":(\\d{1,10}):(\\d{1,19}):(.*)", Pattern.DOTALL);

  /** An anchor with this many ancestors is assumed to be still in the subtree. */
  private static final int MAX_CHECKED_ANCESTORS = 1 << 16;

  /** {@code anchorInodeId} is 0 unless the directory is an anchor. */
  private record Position(VisitedDirectory directory, long anchorInodeId, byte[] startAfter) {
    String formatSegment() {
      String name = new String(startAfter, UTF_8);
      return anchorInodeId == 0
          ? name
          : ":" + directory.number() + ":" + anchorInodeId + ":" + name;
    }
  }

  /**
   * The last visited entry, relative to the root, with a final slash if its children come next.
   * Unlike a directory number, it is valid in any view.
   */
  private String cookie;

  private int remainingWork;
  private boolean skipsDirectory;

  private final int maxPathLength;

  public SubtreeScan(String cookie) {
    this(cookie, NamespaceView.MAX_PATH_LENGTH);
  }

  private SubtreeScan(String cookie, int maxPathLength) {
    this.cookie = cookie;
    this.maxPathLength = maxPathLength;
  }

  /** Returns a scan without anchors, for a visitor that resolves the paths again. */
  public static SubtreeScan createWithFullPaths() {
    return new SubtreeScan("", Integer.MAX_VALUE);
  }

  public String getCookie() {
    return cookie;
  }

  /** Makes the scan omit the children of the directory that the visitor is receiving. */
  public void skipDirectory() {
    skipsDirectory = true;
  }

  /**
   * Visits the next entries, and returns whether the scan has ended.
   *
   * @param ancestorVisitor receives the directories below {@code root} in which the scan resumes
   */
  public boolean scanEntries(
      CallContext context,
      VisitedDirectory root,
      int workLimit,
      Visitor ancestorVisitor,
      Visitor visitor) {
    return scanInodes(
        context,
        root,
        workLimit,
        ancestorVisitor,
        (parent, entry) -> visitor.visitEntry(parent, new String(entry.getName(), UTF_8), entry));
  }

  /** Like {@link #scanEntries}, without a string for each name. */
  public boolean scanInodes(
      CallContext context,
      VisitedDirectory root,
      int workLimit,
      Visitor ancestorVisitor,
      BiConsumer<VisitedDirectory, Inode> visitor) {
    Deque<Position> positions = resolveCookie(context, root, ancestorVisitor);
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
                visitor.accept(directory, entry);
                return remainingWork > 0 && !entry.isDirectory();
              });
      if (remainingWork < initialWork) {
        advancePositions(
            positions, entry.getName(), entry.isDirectory() && !skipsDirectory ? entry : null);
        skipsDirectory = false;
      } else if (positions.size() > 1) {
        leaveDirectory(context, positions, ancestorVisitor);
      } else {
        cookie = formatCookie(positions);
        return true;
      }
    }
    cookie = formatCookie(positions);
    return false;
  }

  private Deque<Position> resolveCookie(
      CallContext context, VisitedDirectory root, Visitor ancestorVisitor) {
    Deque<Position> positions = new ArrayDeque<>(List.of(new Position(root, 0, new byte[0])));
    Inode inode = context.scratchInode;
    boolean isEntered = true;
    for (int start = 0; start < cookie.length() && isEntered; ) {
      int separator = cookie.indexOf('/', start);
      int end = separator < 0 ? cookie.length() : separator;
      String name = cookie.substring(start, end);
      Matcher anchor = ANCHOR.matcher(name);
      if (anchor.matches()) {
        if (!tryRestoreAnchor(context, positions, anchor, ancestorVisitor)) {
          // The subtree that contained the anchor is scanned again, so that no file is skipped.
          break;
        }
        name = anchor.group(3);
      }
      VisitedDirectory directory = positions.getLast().directory();
      isEntered =
          separator >= 0
              && context.getView().lookup(directory.number(), name.getBytes(UTF_8), inode)
              && inode.isDirectory();
      if (isEntered) {
        ancestorVisitor.visitEntry(directory, name, inode);
      }
      advancePositions(positions, name.getBytes(UTF_8), isEntered ? inode : null);
      start = end + 1;
    }
    return positions;
  }

  /** Replaces the last position by the anchor, if that is still at or below its directory. */
  private static boolean tryRestoreAnchor(
      CallContext context, Deque<Position> positions, Matcher anchor, Visitor ancestorVisitor) {
    NamespaceView view = context.getView();
    int number = (int) Long.parseLong(anchor.group(1));
    int top = positions.getLast().directory().number();
    int ancestor = number;
    for (int count = 0; count < MAX_CHECKED_ANCESTORS && ancestor != top; count++) {
      ancestor = view.getParent(ancestor);
      if (ancestor == NamespaceView.NO_DIRECTORY) {
        return false;
      }
    }
    view.readDirectory(number, context.scratchInode);
    if (positions.size() == 1
        || context.scratchInode.getId() != Long.parseUnsignedLong(anchor.group(2))) {
      return false;
    }
    positions.removeLast();
    addAnchor(positions, context.scratchInode, ancestorVisitor);
    return true;
  }

  /** Continues in the parent of the deepest directory. */
  private void leaveDirectory(
      CallContext context, Deque<Position> positions, Visitor ancestorVisitor) {
    NamespaceView view = context.getView();
    int child = positions.removeLast().directory().number();
    int parent = view.getParent(child);
    if (parent == positions.getLast().directory().number()
        || parent == NamespaceView.NO_DIRECTORY) {
      return;
    }
    Inode inode = context.scratchInode;
    view.readDirectory(parent, inode);
    addAnchor(positions, inode, ancestorVisitor);
    int laterCount = view.list(parent, new byte[0], inode, _ -> inode.getDirectory() != child);
    remainingWork -= view.getChildCount(parent) - laterCount;
    advancePositions(positions, inode.getName(), null);
  }

  /** Moves past {@code name} in the deepest directory, and enters {@code subdirectory}. */
  private void advancePositions(
      Deque<Position> positions, byte[] name, @Nullable Inode subdirectory) {
    Position parent = positions.removeLast();
    positions.add(new Position(parent.directory(), parent.anchorInodeId(), name));
    if (subdirectory == null) {
      return;
    }
    var child =
        new VisitedDirectory(
            parent.directory(), new String(name, UTF_8), subdirectory.getDirectory());
    if (child.pathLength() > maxPathLength) {
      addAnchor(positions, subdirectory, (_, _, _) -> {});
    } else {
      positions.add(new Position(child, 0, new byte[0]));
    }
  }

  /** Replaces the positions in the second half of the path, which include any earlier anchor. */
  private static void addAnchor(Deque<Position> positions, Inode directory, Visitor visitor) {
    int halfLength = NamespaceView.MAX_PATH_LENGTH / 2;
    while (positions.size() > 1 && positions.getLast().directory().pathLength() >= halfLength) {
      positions.removeLast();
    }
    VisitedDirectory ancestor = positions.getLast().directory();
    String name = "(inode:" + directory.getId() + ")";
    visitor.visitEntry(ancestor, name, directory);
    positions.add(
        new Position(
            new VisitedDirectory(ancestor, name, directory.getDirectory(), halfLength),
            directory.getId(),
            new byte[0]));
  }

  private static String formatCookie(Deque<Position> positions) {
    return positions.stream().map(Position::formatSegment).collect(Collectors.joining("/"));
  }
}
