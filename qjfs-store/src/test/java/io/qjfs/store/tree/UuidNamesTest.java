package io.qjfs.store.tree;

import static io.qjfs.store.StoreFixtures.addClosedFile;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.removeInode;
import static io.qjfs.store.StoreFixtures.toText;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.Inode;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UuidNamesTest {
  /** The UUID starts at each offset within a byte and a word, and may end the name. */
  private static final List<String> PATTERNS =
      List.of(
          "part-%1$05d-%2$s-c000.snappy.parquet",
          "%2$s-%1$d",
          "part-%1$04d-%2$s",
          "X-%1$02d-%2$s-%2$s",
          "%1$019d_%2$s_%1$019d",
          "plain-%1$d");

  @AutoClose private final NamespaceStore store = StoreFixtures.createStore();

  @ParameterizedTest(name = "uuidCount={0}")
  @ValueSource(ints = {1, 5, 1_000_000})
  void matchesSortedMapUnderRandomChanges(int uuidCount) {
    var random = new Random(uuidCount);
    var idsByName = new TreeMap<String, Long>();
    for (int step = 0; step < 30_000; step++) {
      String name =
          PATTERNS
              .get(random.nextInt(PATTERNS.size()))
              .formatted(random.nextInt(300), createUuid(random.nextInt(uuidCount)));
      String existingName = idsByName.ceilingKey(name);
      int choice = random.nextInt(step / 5000 % 2 == 0 ? 10 : 4);
      if (existingName != null && choice < 2) {
        assertEquals(
            idsByName.remove(existingName), findInode(store, ROOT_DIRECTORY, existingName).getId());
        removeInode(store, ROOT_DIRECTORY, existingName);
      } else if (existingName != null && choice == 2) {
        // The longer extension moves the entry to an overflow node.
        Inode file = findInode(store, ROOT_DIRECTORY, existingName);
        byte[] extension = new byte[random.nextBoolean() ? 1 : 3000];
        StoreFixtures.applyEdit(store, edit -> edit.setExtension(file, extension));
      } else if (idsByName.putIfAbsent(name, store.getLatestView().getLastInodeId() + 1) == null) {
        addClosedFile(store, ROOT_DIRECTORY, name, 1);
      }
      if (step % 500 == 0) {
        commitVersion(store);
        assertEquals(List.copyOf(idsByName.keySet()), listNames());
      }
    }
  }

  @Test
  void filesOfOneJobShareItsUuid() {
    long distinctBytes = measureFiles("a", UuidNamesTest::createUuid);
    long sharedBytes = measureFiles("b", index -> createUuid(index % 2));

    assertThat(distinctBytes - sharedBytes).isGreaterThan(14 * 1000);
  }

  @Test
  void removalFreesTheSlot() {
    measureFiles("a", UuidNamesTest::createUuid);
    int directory = StoreFixtures.addDirectory(store, ROOT_DIRECTORY, "b");
    addClosedFile(store, directory, "other", 0);
    long usedBytes = getCommittedBytes();

    for (int index = 0; index < 10; index++) {
      String name = PATTERNS.getFirst().formatted(index, createUuid(index));
      addClosedFile(store, directory, name, 0);
      removeInode(store, directory, name);
    }

    assertThat(getCommittedBytes()).isEqualTo(usedBytes);
  }

  private long measureFiles(String directoryName, IntFunction<UUID> uuids) {
    long usedBytes = getCommittedBytes();
    int directory = StoreFixtures.addDirectory(store, ROOT_DIRECTORY, directoryName);
    for (int index = 0; index < 1000; index++) {
      addClosedFile(store, directory, PATTERNS.getFirst().formatted(index, uuids.apply(index)), 0);
    }
    return getCommittedBytes() - usedBytes;
  }

  private long getCommittedBytes() {
    commitVersion(store);
    commitVersion(store);
    return store.getUsedBytes();
  }

  private List<String> listNames() {
    List<String> names = new ArrayList<>();
    store
        .getLatestView()
        .list(
            ROOT_DIRECTORY, Bytes.EMPTY, new Inode(), inode -> names.add(toText(inode.getName())));
    return names;
  }

  private static UUID createUuid(int seed) {
    var random = new Random(seed);
    return new UUID(random.nextLong(), random.nextLong());
  }
}
