package io.qjfs.store.inode;

import static io.qjfs.store.StoreFixtures.DIRECTORY_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.addClosedFile;
import static io.qjfs.store.StoreFixtures.addDirectory;
import static io.qjfs.store.StoreFixtures.applyEdit;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.version.NamespaceReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathHintTest {
  @AutoClose private final NamespaceStore store = StoreFixtures.createStore();
  @AutoClose private final NamespaceReader reader = store.newReader();
  private final int top = addDirectory(store, ROOT_DIRECTORY, "top");
  private final int nested = addDirectory(store, top, "nested-directory");

  @Test
  void resolvesLeadingDirectoriesAndMarksRestrictedOnes() {
    int restricted = addDirectory(store, top, "private");
    int inner = addDirectory(store, restricted, "public");
    applyEdit(
        store,
        edit ->
            edit.setAttributes(
                findInode(store, top, "private"), DIRECTORY_ATTRIBUTES.withPermission(0750)));
    for (int i = 0; i < 5000; i++) {
      addClosedFile(store, top, "file" + i, 0);
    }
    commitVersion(store);
    Map<String, List<Integer>> expected = new HashMap<>();
    for (String path :
        List.of("", "/", "//top/a", "top/a", "/top", "/absent/a", "/" + "a".repeat(300) + "/a")) {
      expected.put(path, List.of());
    }
    for (String suffix : List.of("", "/a", "nested-directory", "file7/a")) {
      expected.put("/top/" + suffix, List.of(top));
    }
    expected.put("/top/nested-directory/a/b", List.of(top, nested));
    expected.put("/top/private/public/a", List.of(top, restricted, inner));
    Map<String, PathHint> hints = new HashMap<>();
    expected.keySet().forEach(path -> hints.put(path, createHint(path)));

    reader.resolvePaths(hints.values());

    hints.forEach(
        (path, hint) -> assertThat(copyPrefix(hint, path)).as(path).isEqualTo(expected.get(path)));
    assertThat(copyPrefix(hints.get("/top/"), "/other/")).isEmpty();
    assertThat(IntStream.rangeClosed(1, 3).filter(hints.get("/top/private/public/a")::isRestricted))
        .containsExactly(2);
  }

  @Test
  void stopsAtMaximumDepth() {
    int directory = ROOT_DIRECTORY;
    for (int depth = 0; depth < 30; depth++) {
      directory = addDirectory(store, directory, "a");
    }
    commitVersion(store);
    PathHint hint = createHint("/a".repeat(30));
    reader.resolvePaths(List.of(hint));
    assertThat(copyPrefix(hint, "/a".repeat(30))).hasSize(PathHint.MAX_DEPTH);
  }

  @ParameterizedTest
  @ValueSource(strings = {"move", "remove", "permission", "extension"})
  void becomesStaleWhenDirectoryChanges(String change) {
    commitVersion(store);
    String path = "/top/nested-directory/file";
    PathHint hint = createHint(path);
    reader.resolvePaths(List.of(hint));
    addClosedFile(store, nested, "file", 0);
    commitVersion(store);
    assertThat(copyPrefix(hint, path)).containsExactly(top, nested);

    Inode inode = findInode(store, ROOT_DIRECTORY, "top");
    applyEdit(
        store,
        edit -> {
          switch (change) {
            case "move" -> edit.move(inode, ROOT_DIRECTORY, toBytes("moved"), 1);
            case "remove" -> edit.remove(inode, 1);
            case "permission" -> edit.setAttributes(inode, DIRECTORY_ATTRIBUTES.withPermission(0));
            default -> edit.setExtension(inode, toBytes("acl"));
          }
        });
    commitVersion(store);
    assertThat(copyPrefix(hint, path)).isEmpty();
  }

  private static PathHint createHint(String path) {
    return new PathHint(toBytes("/a" + path + "/a/a/a/a"), 2, path.length());
  }

  private List<Integer> copyPrefix(PathHint hint, String path) {
    int[] directories = new int[32];
    int depth = hint.copyPrefix(reader.beginRead(), toBytes(path), directories);
    reader.end();
    return Arrays.stream(directories, 1, depth + 1).boxed().toList();
  }
}
