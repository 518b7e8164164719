package io.qjfs.namespace;

import io.qjfs.store.Inode;
import io.qjfs.store.InodeAttributes;
import java.util.ArrayList;
import java.util.List;

/**
 * A depth-first traversal that can stop after a number of entries and continue in a later view. It
 * visits every entry that stays in place throughout.
 */
final class SubtreeWalker {
  /** Receives each entry below the root. */
  @FunctionalInterface
  interface Visitor {
    Action visitEntry(InodeAttributes parentAttributes, Inode entry);
  }

  enum Action {
    CONTINUE,
    DESCEND,
    STOP
  }

  private static final class Frame {
    final int directory;
    final long inodeId;
    final byte[] name;
    final InodeAttributes attributes;
    byte[] startAfter = {};

    Frame(Inode inode) {
      directory = inode.getDirectory();
      inodeId = inode.getId();
      name = inode.getName();
      attributes = inode.getAttributes();
    }
  }

  private final PathName rootPath;
  private final List<Frame> stack = new ArrayList<>();
  private int remainingEntries;

  SubtreeWalker(PathName rootPath, Inode root) {
    this.rootPath = rootPath;
    stack.add(new Frame(root));
  }

  /**
   * Visits up to {@code entryLimit} more entries. The root must still exist in the context's view.
   *
   * @return whether the traversal has ended
   */
  boolean visitEntries(CallContext context, int entryLimit, Visitor visitor) {
    dropMovedFrames(context);
    remainingEntries = entryLimit;
    while (!stack.isEmpty() && remainingEntries > 0) {
      int depth = stack.size();
      Frame frame = stack.getLast();
      int unvisitedCount =
          context
              .getView()
              .list(
                  frame.directory,
                  frame.startAfter,
                  context.scratchInode,
                  entry -> visitEntry(frame, entry, visitor));
      if (unvisitedCount == 0 && stack.size() == depth) {
        stack.removeLast();
      }
    }
    return stack.isEmpty();
  }

  private boolean visitEntry(Frame frame, Inode entry, Visitor visitor) {
    remainingEntries--;
    Action action = visitor.visitEntry(frame.attributes, entry);
    if (action == Action.CONTINUE && remainingEntries > 0) {
      return true;
    }
    frame.startAfter = entry.getName();
    if (action == Action.DESCEND) {
      stack.add(new Frame(entry));
    } else if (action == Action.STOP) {
      stack.clear();
    }
    return false;
  }

  /** Directory numbers are reused, so a frame from an earlier view must be looked up again. */
  private void dropMovedFrames(CallContext context) {
    for (int index = 1; index < stack.size(); index++) {
      Frame frame = stack.get(index);
      if (!context
              .getView()
              .lookup(stack.get(index - 1).directory, frame.name, context.scratchInode)
          || context.scratchInode.getId() != frame.inodeId) {
        stack.subList(index, stack.size()).clear();
      }
    }
  }

  /** Returns the path of the entry that the visitor is receiving. */
  String formatPath(Inode entry) {
    PathName path = rootPath;
    for (Frame frame : stack.subList(1, stack.size())) {
      path = path.appendName(frame.name);
    }
    return path.appendName(entry.getName()).toString();
  }
}
