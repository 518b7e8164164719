package io.qjfs.namespace;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A directory that a traversal has reached. The chain of parents avoids a full path per directory.
 *
 * @param name the whole path if {@code parent} is null
 */
record VisitedDirectory(@Nullable VisitedDirectory parent, String name, int number) {
  String formatPath(String childName) {
    Deque<String> names = new ArrayDeque<>(List.of(childName));
    for (VisitedDirectory directory = this; directory != null; directory = directory.parent) {
      names.addFirst(directory.name.equals("/") ? "" : directory.name);
    }
    return String.join("/", names);
  }
}
