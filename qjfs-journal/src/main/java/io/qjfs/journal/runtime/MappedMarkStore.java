package io.qjfs.journal.runtime;

import io.qjfs.common.PrivateFiles;
import io.qjfs.journal.io.MarkStore;
import io.qjfs.journal.protocol.LogPosition;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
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
      // Off tmpfs the mark could be outdated after a power loss, or be restored with the disk.
      return new MappedMarkStore(PrivateFiles.mapTmpfsFile(file, FILE_BYTES));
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
