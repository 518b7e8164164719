package io.qjfs.inventory;

import static io.qjfs.store.edit.EditBuilder.NO_EXTENSION;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointWriter;
import io.qjfs.cli.QjfsCommand;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.common.StripeLayout;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB, which shares no code with the writers, reads the output. */
class InventoryCommandTest {
  private static final long BLOCK_SIZE = 1 << 20;
  private static final long OLD_MILLIS = 1_500_000_000_123L;
  private static final long FUTURE_MILLIS = 7_000_000_000_000L;
  private static final int SMALL_FILE_COUNT = 40_000;
  private static final String STRIPED_SUFFIX = ".striped";
  private static final String FORMULA = "=1+1";
  private static final InodeAttributes DIRECTORY = new InodeAttributes("root", "007", 01777, 0, 0);

  private static final List<String> EXPECTED_ROWS = new ArrayList<>();

  @TempDir static Path checkpointDirectory;
  private static Path checkpointFile;

  private final StringWriter errorOutput = new StringWriter();
  @TempDir Path directory;

  /** Applies edits, and notes the rows that they should produce. */
  private static final class NamespaceBuilder {
    final NamespaceStore store = NamespaceStore.createEmpty(1 << 28, BlockListener.NONE, DIRECTORY);
    private final EditBuilder edit = new EditBuilder();
    private long lastInodeId = 20_000;
    private long lastBlockId;

    int addDirectory(int parent, String path) {
      int number =
          beginEdit()
              .addDirectory(parent, getName(path), ++lastInodeId, DIRECTORY, 0, NO_EXTENSION);
      applyEdit();
      addRow(path, true, DIRECTORY, 0, 0, 0, 0, false, lastInodeId);
      return number;
    }

    void addFile(
        int parent, String path, String owner, long size, long accessMillis, boolean isOpen) {
      var attributes =
          new InodeAttributes(
              owner,
              "staff",
              0640,
              path.endsWith(STRIPED_SUFFIX) ? StripeLayout.RS_3_2.getCode() : 3,
              BLOCK_SIZE);
      byte[] name = getName(path);
      long inodeId = ++lastInodeId;
      beginEdit().addFile(parent, name, inodeId, attributes, 0, NO_EXTENSION, name, name);
      int blockCount = (int) Math.ceilDiv(size, BLOCK_SIZE);
      for (int index = 0; index < blockCount; index++) {
        edit.appendBlock(
            inodeId,
            ++lastBlockId,
            1001,
            Math.min(BLOCK_SIZE, size - index * BLOCK_SIZE),
            isOpen && index == blockCount - 1 ? BlockConstruction.ofTargets() : null);
      }
      if (!isOpen) {
        edit.closeFile(inodeId, 0);
      }
      applyEdit();
      beginEdit().setTimes(findInode(parent, path), OLD_MILLIS, accessMillis);
      applyEdit();
      addRow(path, false, attributes, size, blockCount, OLD_MILLIS, accessMillis, isOpen, inodeId);
    }

    void removeTree(String path) {
      beginEdit().remove(findInode(ROOT_DIRECTORY, path), 0);
      applyEdit();
      EXPECTED_ROWS.removeIf(row -> row.startsWith(path));
    }

    private Inode findInode(int parent, String path) {
      var inode = new Inode();
      assertThat(store.getLatestView().lookup(parent, getName(path), inode)).isTrue();
      return inode;
    }

    private EditBuilder beginEdit() {
      return edit.reset(store.getLatestView());
    }

    private void applyEdit() {
      store.apply(edit.getPrimitives());
      store.sealVersion(store.getPublishedTxid() + 1);
      store.publishVersion(store.getPublishedTxid() + 1);
    }

    private static byte[] getName(String path) {
      return path.substring(path.lastIndexOf('/') + 1).getBytes(UTF_8);
    }
  }

  private static void addRow(
      String path,
      boolean isDirectory,
      InodeAttributes attributes,
      long size,
      int blockCount,
      long modificationMillis,
      long accessMillis,
      boolean isOpen,
      long inodeId) {
    EXPECTED_ROWS.add(
        "%s|%b|%s|%s|%04o|%d|%d|%d|%d|%d|%d|%b|%d|%d|%s"
            .formatted(
                path,
                isDirectory,
                attributes.getOwner(),
                attributes.getGroup(),
                attributes.getPermission(),
                size,
                blockCount,
                attributes.getBlockSize(),
                attributes.isStriped() ? 1 : attributes.getReplication(),
                modificationMillis,
                accessMillis,
                isOpen,
                inodeId,
                3 * (isOpen ? blockCount * BLOCK_SIZE : size),
                attributes.isStriped() ? "RS-3-2-1024k" : "none"));
  }

  @BeforeAll
  static void writeCheckpoint() throws IOException {
    var namespace = new NamespaceBuilder();
    addRow("/", true, DIRECTORY, 0, 0, 0, 0, false, 16385);
    int data = namespace.addDirectory(ROOT_DIRECTORY, "/data");
    namespace.addFile(data, "/data/unused", "alice", 5 * BLOCK_SIZE + 1, OLD_MILLIS + 1, false);
    namespace.addFile(data, "/data/open", "alice", BLOCK_SIZE + 7, FUTURE_MILLIS, true);
    namespace.addFile(data, "/data/a,\"b\"\r\n'é😀\\", FORMULA, 0, FUTURE_MILLIS, false);
    // One data block and two parity blocks.
    namespace.addFile(
        data, "/data/cold" + STRIPED_SUFFIX, "alice", BLOCK_SIZE, FUTURE_MILLIS, false);
    String deepPath = "/data";
    for (int parent = data, depth = 0; depth < 100; depth++) {
      deepPath += "/" + "d".repeat(255);
      parent = namespace.addDirectory(parent, deepPath);
    }
    // Names that do not compress, so that the directory spans chunks.
    int small = namespace.addDirectory(ROOT_DIRECTORY, "/small");
    var random = new Random(1);
    for (int index = 0; index < SMALL_FILE_COUNT; index++) {
      String name = new String(random.ints(200, 'g', 'z').toArray(), 0, 200);
      namespace.addFile(small, "/small/" + name, "bob", 10, FUTURE_MILLIS, false);
    }
    int deleted = namespace.addDirectory(ROOT_DIRECTORY, "/deleted");
    int nested = namespace.addDirectory(deleted, "/deleted/a");
    for (int index = 0; index < 500; index++) {
      namespace.addFile(nested, "/deleted/a/" + index, "carol", 10, 0, index % 2 == 0);
    }
    namespace.removeTree("/deleted");
    assertThat(namespace.store.getLatestView().hasDetachedDirectories()).isTrue();

    var repository = CheckpointRepository.open(checkpointDirectory, "test");
    try (NamespaceStore store = namespace.store;
        NamespaceSnapshot snapshot = store.pinSnapshot();
        CheckpointWriter writer = repository.createWriter(0)) {
      assertThat(writer.commit(snapshot.writeChunks(writer, 2)).chunkCount()).isGreaterThan(2);
    }
    checkpointFile = repository.getPath(0);
  }

  private int runInventory(String outputName, Path source) {
    return QjfsCommand.createCommandLine("inventory", List.of(InventoryCommand.class))
        .setErr(new PrintWriter(errorOutput))
        .execute("inventory", "--output=" + directory.resolve(outputName), source.toString());
  }

  private List<String> runQuery(String query) throws SQLException {
    var settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", "2");
    List<String> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:", settings);
        ResultSet result =
            connection
                .createStatement()
                .executeQuery(query.replace("'inventory.", "'" + directory + "/inventory."))) {
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(result.getString(column));
        }
        rows.add(String.join("|", values));
      }
    }
    return rows;
  }

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "csv", "csv.gz"})
  void writesEveryReachableInodeOnce(String format) throws Exception {
    String name = "inventory." + format;
    assertThat(runInventory(name, checkpointFile)).as(errorOutput::toString).isZero();

    boolean isParquet = format.equals("parquet");
    String table =
        isParquet
            ? "'" + name + "'"
            : "read_csv('%s', header = true, quote = '\"', escape = '\"')".formatted(name);
    List<String> rows =
        runQuery(
            "SELECT * REPLACE (epoch_ms(modification_time) AS modification_time,"
                + " epoch_ms(access_time) AS access_time,"
                + " coalesce(nullif(erasure_coding_policy::TEXT, ''), 'none') AS"
                + " erasure_coding_policy) FROM "
                + table);
    List<String> expectedRows =
        EXPECTED_ROWS.stream()
            .map(row -> isParquet ? row : row.replace(FORMULA, "'" + FORMULA))
            .toList();
    var missingRows = new HashSet<>(expectedRows);
    missingRows.removeAll(new HashSet<>(rows));
    assertThat(missingRows.stream().limit(3)).isEmpty();
    assertThat(rows.size()).isEqualTo(expectedRows.size());
    assertThat(directory.toFile().list()).containsExactly(name);
    assertThat(
            PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
        .isEqualTo("rw-------");
  }

  @Test
  void queriesOfTheManualFindSmallFilesAndUnusedData() throws Exception {
    assertThat(runInventory("inventory.parquet", checkpointFile)).isZero();
    List<List<String>> results = new ArrayList<>();
    var queries =
        Pattern.compile("```sql\n(.*?)```", Pattern.DOTALL)
            .matcher(Files.readString(Path.of("../docs/manual/usage.md")));
    while (queries.find()) {
      results.add(runQuery(queries.group(1)));
    }

    assertThat(results)
        .containsExactly(
            List.of("bob|40000|400000", FORMULA + "|1|0"),
            List.of("/small|40000", "/data|1"),
            List.of("alice|data|1|" + 3 * (5 * BLOCK_SIZE + 1)));
  }

  @Test
  void damagedCheckpointLeavesThePreviousOutput() throws IOException {
    byte[] bytes = Files.readAllBytes(checkpointFile);
    bytes[bytes.length / 2] ^= 1;
    Path damagedFile = Files.write(directory.resolve("damaged"), bytes);
    Path previousFile = Files.writeString(directory.resolve("inventory.csv"), "previous");

    assertThat(runInventory("inventory.csv", damagedFile)).isEqualTo(ExitCodes.FAILURE);
    assertThat(errorOutput.toString()).contains("wrong checksum");
    assertThat(previousFile).hasContent("previous");
    assertThat(directory.toFile().list()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"inventory.txt", "missing/inventory.csv"})
  void refusesAnInvalidOutput(String name) {
    assertThat(runInventory(name, checkpointFile)).isEqualTo(ExitCodes.USAGE);
    assertThat(errorOutput.toString()).contains("--output must");
    assertThat(directory).isEmptyDirectory();
  }
}
