package io.qjfs.journal.runtime;

import io.qjfs.common.PrivateFiles;
import io.qjfs.journal.io.MarkStore;
import io.qjfs.journal.protocol.LogPosition;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The mark, in a memory-mapped file on tmpfs: a selector, two slots of three longs, and the
 * journal's nonce. A write fills the unselected slot and then selects it, so a kill at any
 * instruction leaves a whole mark. The file of release 0.2.0 ends before the nonce, and is extended
 * with the legacy nonce, 0.
 */
final class MappedMarkStore implements MarkStore {
  private static final Logger LOG = LoggerFactory.getLogger(MappedMarkStore.class);

  /** The selector holds the offset of the valid slot. Another layout must use other values. */
  private static final int NO_SLOT = 0;

  private static final int FIRST_SLOT = 8;
  private static final int SECOND_SLOT = 32;
  private static final int NONCE_OFFSET = 56;
  private static final int FILE_BYTES = 64;

  private final ByteBuffer memory;

  private MappedMarkStore(ByteBuffer memory) {
    this.memory = memory;
  }

  /** Maps {@code file}. If that is impossible or unsafe, the mark lasts only for this process. */
  static MarkStore open(Path file) throws IOException {
    try {
      return new MappedMarkStore(mapFile(file));
    } catch (IOException e) {
      // A mark that this process does not update would later vouch for an outdated disk.
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        Files.delete(file);
      }
      LOG.warn(
          "No mark file; after each restart this server waits for admission: {}", e.toString());
      return new MappedMarkStore(ByteBuffer.allocate(FILE_BYTES));
    }
  }

  private static ByteBuffer mapFile(Path file) throws IOException {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    Files.createDirectories(directory);
    // Anywhere else the mark could be outdated after a power loss, or be restored with the disk.
    String fileSystemType = Files.getFileStore(directory).type();
    if (!fileSystemType.equals("tmpfs")) {
      throw new IOException("%s is on %s, not on tmpfs".formatted(directory, fileSystemType));
    }
    try (FileChannel channel =
        PrivateFiles.openFile(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            LinkOption.NOFOLLOW_LINKS)) {
      if (!Files.getOwner(file).equals(Files.getOwner(Path.of("/proc/self")))) {
        throw new IOException(file + " belongs to another user");
      }
      if (channel.size() < FILE_BYTES) {
        // Allocates the page now: on a full tmpfs a later store would raise SIGBUS.
        channel.write(ByteBuffer.allocate(FILE_BYTES - (int) channel.size()), channel.size());
      }
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES);
    }
  }

  @Override
  public @Nullable Mark readMark() {
    int slot = memory.getInt(0);
    if (slot != FIRST_SLOT && slot != SECOND_SLOT) {
      return null;
    }
    var position =
        new LogPosition(memory.getLong(slot + Long.BYTES), memory.getLong(slot + 2 * Long.BYTES));
    return new Mark(memory.getLong(NONCE_OFFSET), memory.getLong(slot), position);
  }

  @Override
  public void writeMark(Mark mark) {
    if (memory.getLong(NONCE_OFFSET) != mark.journalNonce()) {
      deleteMark();
      memory.putLong(NONCE_OFFSET, mark.journalNonce());
    }
    int slot = memory.getInt(0) == FIRST_SLOT ? SECOND_SLOT : FIRST_SLOT;
    memory.putLong(slot, mark.promisedEpoch());
    memory.putLong(slot + Long.BYTES, mark.position().epoch());
    memory.putLong(slot + 2 * Long.BYTES, mark.position().txid());
    selectSlot(slot);
  }

  @Override
  public void deleteMark() {
    selectSlot(NO_SLOT);
  }

  private void selectSlot(int slot) {
    VarHandle.storeStoreFence();
    memory.putInt(0, slot);
    VarHandle.storeStoreFence();
  }
}
