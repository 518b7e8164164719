package io.qjfs.namespace.subtree;

import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.namespace.NamespaceFixture.ROOT;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Compares a check that runs in tiny slices between random changes with an uninterrupted one. */
class SubtreeAccessModelTest {
  private static final int CHECK_COUNT = Integer.getInteger("qjfs.checkCount", 5000);

  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();
  private final CallContext context = namespace.methods.newContext();
  private final Random random = new Random(1);
  private final List<Integer> directories = new ArrayList<>();

  @Test
  void slicedCheckIsExactForItsLastVersion() throws Exception {
    context.reset(namespace.getView(), true);
    for (String path :
        List.of("/tree", "/out", "/tree/a", "/tree/a/b", "/tree/c", "/out/d", "/out/d/e")) {
      namespace.makeDirectory(ROOT, path, 0777);
      directories.add(createLookup(path).getInode(context, 0).getDirectory());
    }
    int denialCount = 0;
    for (int index = 0; index < CHECK_COUNT; index++) {
      SubtreeAccessCheck sliced = createCheck();
      do {
        for (int count = random.nextInt(4); count > 0; count--) {
          applyRandomChange();
        }
      } while (!sliced.checkCommittedView(context, random.nextInt(1, 30)));
      SubtreeAccessCheck uninterrupted = createCheck();
      assertThat(uninterrupted.checkCommittedView(context, Integer.MAX_VALUE)).isTrue();
      assertThat(sliced.isDenied()).as("index=%d", index).isEqualTo(uninterrupted.isDenied());
      denialCount += sliced.isDenied() ? 1 : 0;
    }
    assertThat(denialCount).isBetween(CHECK_COUNT / 10, CHECK_COUNT * 9 / 10);
  }

  private void applyRandomChange() throws Exception {
    String path = choosePath(0);
    switch (random.nextInt(10)) {
      case 0, 1, 2, 3 ->
          namespace.callMethod(ROOT, "rename", "src: '%s' dst: '%s'", choosePath(2), path);
      case 4, 5, 6 -> {
        int mode = random.nextInt(4) > 0 ? 0777 : random.nextBoolean() ? 01777 : 0755;
        namespace.callMethod(
            ROOT, "setPermission", "src: '%s' permission { perm: %d }", path, mode);
      }
      case 7 ->
          namespace.callMethod(
              ROOT,
              "setOwner",
              "src: '%s' username: '%s'",
              path,
              random.nextBoolean() ? "bob" : "root");
      default -> {
        namespace.callMethod(ROOT, "delete", "src: '%s/leaf' recursive: true", path);
        if (random.nextBoolean()) {
          namespace.makeDirectory(ROOT, path + "/leaf", 0777);
        }
      }
    }
  }

  private String choosePath(int firstIndex) {
    return namespace
        .getView()
        .getPath(directories.get(random.nextInt(firstIndex, directories.size())));
  }

  private static PathLookup createLookup(String path) throws RemoteError {
    return new PathLookup(BOB, PathName.parse(path.getBytes(StandardCharsets.UTF_8)));
  }

  private SubtreeAccessCheck createCheck() throws RemoteError {
    PathLookup lookup = createLookup("/tree");
    Inode root = lookup.getInode(context, 0);
    return new SubtreeAccessCheck(
        namespace.methods.getAccessChanges(), lookup, root, SubtreeAccessCheck.Purpose.REMOVAL);
  }
}
