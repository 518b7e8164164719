package io.qjfs.namespace.subtree;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A directory that a traversal has reached. The chain of parents avoids a full path per directory.
 *
 * @param name the whole path if {@code parent} is null
 * @param pathLength the characters of the path, but at least 8 for each visited level
 */
public record VisitedDirectory(
    @Nullable VisitedDirectory parent, String name, int number, int pathLength) {
  private static final int MIN_LEVEL_LENGTH = 8;

  public VisitedDirectory(@Nullable VisitedDirectory parent, String name, int number) {
    this(
        parent,
        name,
        number,
        (parent == null ? 0 : parent.pathLength) + Math.max(MIN_LEVEL_LENGTH, name.length() + 1));
  }

  public String formatPath(String childName) {
    return formatPath(VisitedDirectory::name, childName);
  }

  /** {@code startPathFinder} returns the path of the directory that has no parent. */
  String formatPath(Function<VisitedDirectory, String> startPathFinder, String childName) {
    Deque<String> names = new ArrayDeque<>(List.of(childName));
    VisitedDirectory directory = this;
    for (; directory.parent != null; directory = directory.parent) {
      names.addFirst(directory.name);
    }
    String startPath = startPathFinder.apply(directory);
    names.addFirst(startPath.equals("/") ? "" : startPath);
    return String.join("/", names);
  }
}
