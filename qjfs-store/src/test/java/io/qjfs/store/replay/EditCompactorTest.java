package io.qjfs.store.replay;

import static io.qjfs.store.StoreFixtures.FILE_ATTRIBUTES;
import static io.qjfs.store.StoreFixtures.commitVersion;
import static io.qjfs.store.StoreFixtures.findInode;
import static io.qjfs.store.StoreFixtures.toBytes;
import static io.qjfs.store.inode.NamespaceView.INITIAL_GENERATION_STAMP;
import static io.qjfs.store.inode.NamespaceView.ROOT_DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.store.DenseEditGenerator;
import io.qjfs.store.NamespaceModel;
import io.qjfs.store.NamespaceStore;
import io.qjfs.store.RandomEditGenerator;
import io.qjfs.store.RecordingBlockListener;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.inode.BlockConstruction;
import io.qjfs.store.inode.BlockListener;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.Opcode;
import io.qjfs.store.snapshot.NamespaceSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compacted edits give the same state and the same sequence of block events as the originals. */
class EditCompactorTest {
  private static final long FILE_ID = 100_000;

  private final RecordingBlockListener writerListener = new RecordingBlockListener();
  private final RecordingBlockListener replicaListener = new RecordingBlockListener();
  @AutoClose private final NamespaceStore writer = createStore(writerListener);
  @AutoClose private final NamespaceStore replica = createStore(replicaListener);
  private final ByteArrayOutputStream edits = new ByteArrayOutputStream();

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void randomEditsReplayIdentically(long seed) {
    Random random = new Random(seed);
    var generator = new RandomEditGenerator(random);
    var model = new NamespaceModel();
    for (int group = 0; group < 30; group++) {
      for (int count = random.nextInt(200); count > 0; count--) {
        byte[] edit = generator.generateEdit(model, writer.getLatestView());
        writer.apply(ByteBuffer.wrap(edit));
        edits.writeBytes(edit);
      }
      replayAndCompare();
    }
    model.assertMatches(replica.getLatestView());
  }

  /** The large groups take several slices, and several threads stage their files. */
  @ParameterizedTest(name = "seed={0}, fileNameCount={1}, maxGroupSize={2}")
  @CsvSource({"1, 2, 50", "2, 5, 2000", "3, 100, 20000", "4, 400, 30000", "5, 2000, 30000"})
  void editsOnReusedNamesReplayIdentically(long seed, int fileNameCount, int maxGroupSize)
      throws IOException {
    Random random = new Random(seed);
    var generator = new DenseEditGenerator(random, writer.getLatestView(), fileNameCount);
    long emptyBytes = replica.getUsedBytes();
    for (int editCount = 0; editCount < 60_000; ) {
      for (int count = random.nextInt(maxGroupSize); count > 0; count--, editCount++) {
        applyEdit(generator::generateEdit);
      }
      try (NamespaceSnapshot previousVersion = replica.pinSnapshot()) {
        replayAndCompare();
        if (maxGroupSize > 1000) {
          // Compares the recomputed digest, so it fails if the replay changed a visible node.
          StoreFixtures.saveChunks(previousVersion, 1 << 16);
        }
      }
    }
    for (byte[] name : listNames(ROOT_DIRECTORY)) {
      applyEdit(
          edit -> edit.remove(findInode(writer, ROOT_DIRECTORY, StoreFixtures.toText(name)), 0));
    }
    applyEdit(edit -> edit.freeDetached(Integer.MAX_VALUE));
    // Each publication frees a bounded number of the nodes that snapshots retained.
    for (int i = 0; i < 20; i++) {
      replayAndCompare();
    }
    assertThat(replica.getUsedBytes()).isEqualTo(emptyBytes);
  }

  @Test
  void writtenFileIsFolded() {
    createFile();
    appendBlock();
    appendBlock();
    applyEdit(edit -> edit.closeFile(FILE_ID, 20));

    assertThat(replayAndCompare().primitives.getArray()[0])
        .isEqualTo((byte) Opcode.RAISE_DIRECTORY_TIME);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "move",
        "fileTime",
        "parentTime",
        "replication",
        "extension",
        "holder",
        "truncate"
      })
  void changeBetweenCreateAndCloseIsPreserved(String change) {
    createFile();
    appendBlock();
    Inode file = findInode(writer, ROOT_DIRECTORY, "file");
    Inode root = new Inode();
    writer.getLatestView().readDirectory(ROOT_DIRECTORY, root);
    applyEdit(
        edit -> {
          switch (change) {
            case "move" -> edit.move(file, ROOT_DIRECTORY, toBytes("other"), 15);
            case "fileTime" -> edit.setTimes(file, 5, 6);
            case "parentTime" -> edit.setTimes(root, 5, 0);
            case "replication" -> edit.setAttributes(file, FILE_ATTRIBUTES.withReplication(1));
            case "extension" -> edit.setExtension(file, toBytes("extension"));
            case "holder" -> edit.openFile(file, toBytes("holder"), Bytes.EMPTY);
            default -> edit.truncateBlocks(FILE_ID, 0);
          }
        });
    appendBlock();
    applyEdit(edit -> edit.closeFile(FILE_ID, 20));

    assertThat(replayAndCompare().primitives.getArray()[0]).isEqualTo((byte) Opcode.ADD_FILE);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {
        Opcode.MOVE_STAGED,
        Opcode.REMOVE_STAGED,
        Opcode.INSERT_STAGED_FILES,
        Opcode.RAISE_DIRECTORY_TIME,
        Opcode.ADD_BLOCK_EVENTS
      })
  void localOpcodeInEditIsRejected(int opcode) {
    ByteBuffer edit = ByteBuffer.wrap(new byte[] {(byte) opcode, 1, 0});

    assertThatThrownBy(() -> replica.compactEdits(edit)).hasMessageContaining("Unknown primitive");
    assertThatThrownBy(() -> writer.apply(edit)).hasMessageContaining("Unknown primitive");
  }

  private CompactedEdits replayAndCompare() {
    CompactedEdits compacted = replica.compactEdits(ByteBuffer.wrap(edits.toByteArray()));
    edits.reset();
    replica.replayEdits(compacted);
    assertThat(commitVersion(replica)).isEqualTo(commitVersion(writer));
    assertThat(replicaListener.events.toArray()).isEqualTo(writerListener.events.toArray());
    writerListener.events.clear();
    replicaListener.events.clear();
    assertEqualSummaries(ROOT_DIRECTORY);
    assertThat(StoreFixtures.listCharges(replica)).isEqualTo(StoreFixtures.listCharges(writer));
    assertThat(replica.getLatestView().getBlockCount())
        .isEqualTo(writer.getLatestView().getBlockCount());
    return compacted;
  }

  private void assertEqualSummaries(int directory) {
    assertThat(replica.getLatestView().getSummary(directory))
        .isEqualTo(writer.getLatestView().getSummary(directory));
    Inode child = new Inode();
    for (byte[] name : listNames(directory)) {
      if (writer.getLatestView().lookup(directory, name, child) && child.isDirectory()) {
        assertEqualSummaries(child.getDirectory());
      }
    }
  }

  private List<byte[]> listNames(int directory) {
    List<byte[]> names = new ArrayList<>();
    writer
        .getLatestView()
        .list(directory, Bytes.EMPTY, new Inode(), child -> names.add(child.getName()));
    return names;
  }

  private void createFile() {
    byte[] none = Bytes.EMPTY;
    applyEdit(
        edit ->
            edit.addFile(
                ROOT_DIRECTORY, toBytes("file"), FILE_ID, FILE_ATTRIBUTES, 10, none, none, none));
  }

  private void appendBlock() {
    long blockId = writer.getLatestView().getLastBlockId() + 1;
    applyEdit(
        edit ->
            edit.appendBlock(
                FILE_ID, blockId, INITIAL_GENERATION_STAMP, 0, BlockConstruction.ofTargets(1, 2)));
    applyEdit(edit -> edit.updateLastBlock(FILE_ID, INITIAL_GENERATION_STAMP, 7, null));
  }

  private void applyEdit(Consumer<EditBuilder> edit) {
    StoreFixtures.applyEdit(
        writer,
        edit.andThen(built -> edits.writeBytes(StoreFixtures.copyBytes(built.getPrimitives()))));
  }

  private static NamespaceStore createStore(BlockListener listener) {
    return NamespaceStore.createEmpty(
        StoreFixtures.MEMORY_LIMIT_BYTES, listener, StoreFixtures.DIRECTORY_ATTRIBUTES);
  }
}
