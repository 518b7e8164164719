package io.qjfs.namespace.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded appends, truncations, backups and restores: a read returns the backup's bytes or fails.
 */
class RollbackModelTest extends ModelScenario {
  private static final int SEED_COUNT = 100;
  private static final int STEP_COUNT = 30;

  private record Backup(List<ByteBuffer> edits, String content) {}

  private final List<Backup> backups = new ArrayList<>();

  /** The backups since which only appends and their own restores have happened. */
  private final List<Backup> readableBackups = new ArrayList<>();

  /** The bytes of every replica. Each append writes its own character. */
  private final StringBuilder content = new StringBuilder("-".repeat((int) JOURNALED_LENGTH));

  static IntStream listSeeds() {
    return IntStream.range(0, SEED_COUNT);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoredFileHasTheBytesOfItsBackupOrNoLocation(int seed) throws Exception {
    var random = new Random(seed);
    ModelFile file = createClosedFile(3);
    addBackup();
    boolean isReadable = true;
    for (int step = 0; step < STEP_COUNT && isReadable; step++) {
      switch (random.nextInt(11)) {
        case 0 -> truncateFile(file, random);
        case 1, 2 -> addBackup();
        case 3, 4, 5 -> {
          List<Backup> candidates =
              readableBackups.isEmpty() || random.nextInt(3) == 0 ? backups : readableBackups;
          isReadable = restoreBackup(file, candidates.get(random.nextInt(candidates.size())));
        }
        default -> appendBytes(file, 'A' + step, random.nextBoolean());
      }
    }
  }

  private void addBackup() {
    backups.add(new Backup(cluster.createBackup(), content.toString()));
    readableBackups.add(backups.getLast());
  }

  private void appendBytes(ModelFile file, int character, boolean hasNewStamp) throws Exception {
    int length = content.repeat(character, 50).length();
    if (hasNewStamp) {
      file.appendWithStamp(length);
    } else {
      file.appendWithoutStamp(length);
    }
  }

  private void truncateFile(ModelFile file, Random random) throws Exception {
    content.setLength(content.length() - 1 - random.nextInt(3));
    file.truncateFile(content.length());
    readableBackups.clear();
    if (random.nextBoolean()) {
      addBackup();
    }
    assertClosesWithin(7, file, content.length());
  }

  /** Returns whether the file is readable. */
  private boolean restoreBackup(ModelFile file, Backup backup) throws Exception {
    cluster.restoreBackup(backup.edits());
    List<ModelDataNode> holders = file.getNodes(file.getLocations().getLastBlock());
    if (holders.isEmpty()) {
      assertThat(readableBackups.contains(backup)).as("must be readable").isFalse();
      return false;
    }
    int length = backup.content().length();
    assertThat(holders)
        .hasSize(3)
        .allMatch(node -> node.replicas.get(file.blockId).length == length);
    content.setLength(length);
    assertThat(content.toString()).isEqualTo(backup.content());
    readableBackups.clear();
    readableBackups.add(backup);
    return true;
  }
}
