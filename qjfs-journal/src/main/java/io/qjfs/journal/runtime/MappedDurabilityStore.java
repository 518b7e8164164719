package io.qjfs.journal.runtime;

import io.qjfs.common.PrivateFiles;
import io.qjfs.journal.io.DurabilityStore;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.MembershipVersion;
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
 * The durability record, in a memory-mapped file on tmpfs: a selector, two slots of three longs,
 * the journal's nonce, and each slot's member list version. A write fills the unselected slot and
 * then selects it, so a kill at any instruction leaves a whole durability record. The file of
 * release 0.2.0 ends before the nonce, and is extended with the legacy nonce, 0. That of release
 * 0.3.0 ends before the versions.
 */
final class MappedDurabilityStore implements DurabilityStore {
  private static final Logger LOG = LoggerFactory.getLogger(MappedDurabilityStore.class);

  /** The selector holds the offset of the valid slot. Another layout must use other values. */
  private static final int NO_SLOT = 0;

  private static final int FIRST_SLOT = 8;
  private static final int SECOND_SLOT = 32;
  private static final int NONCE_OFFSET = 56;
  private static final int FILE_BYTES = 96;
  private static final int FIRST_VERSION_OFFSET = 64;
  private static final int SECOND_VERSION_OFFSET = 80;

  private final ByteBuffer memory;

  private MappedDurabilityStore(ByteBuffer memory) {
    this.memory = memory;
  }

  /**
   * Maps {@code file}. If that is impossible or unsafe, the durability record lasts only for this
   * process.
   */
  static DurabilityStore open(Path file) throws IOException {
    try {
      // Off tmpfs the durability record could be outdated after a power loss, or be restored with
      // the disk.
      return new MappedDurabilityStore(PrivateFiles.mapTmpfsFile(file, FILE_BYTES));
    } catch (IOException e) {
      // A durability record that this process does not update would later vouch for an outdated
      // disk.
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        Files.delete(file);
      }
      LOG.warn(
          "No mark file; after each restart this server waits for admission: {}", e.toString());
      return new MappedDurabilityStore(ByteBuffer.allocate(FILE_BYTES));
    }
  }

  @Override
  public @Nullable DurabilityRecord readRecord() {
    int slot = memory.getInt(0);
    if (slot != FIRST_SLOT && slot != SECOND_SLOT) {
      return null;
    }
    var position =
        new LogPosition(memory.getLong(slot + Long.BYTES), memory.getLong(slot + 2 * Long.BYTES));
    int offset = getVersionOffset(slot);
    var version =
        new MembershipVersion(memory.getLong(offset), memory.getLong(offset + Long.BYTES));
    return new DurabilityRecord(
        memory.getLong(NONCE_OFFSET), memory.getLong(slot), position, version);
  }

  private static int getVersionOffset(int slot) {
    return slot == FIRST_SLOT ? FIRST_VERSION_OFFSET : SECOND_VERSION_OFFSET;
  }

  @Override
  public void writeRecord(DurabilityRecord record) {
    if (memory.getLong(NONCE_OFFSET) != record.journalNonce()) {
      deleteRecord();
      memory.putLong(NONCE_OFFSET, record.journalNonce());
    }
    int slot = memory.getInt(0) == FIRST_SLOT ? SECOND_SLOT : FIRST_SLOT;
    memory.putLong(slot, record.promisedEpoch());
    memory.putLong(slot + Long.BYTES, record.position().epoch());
    memory.putLong(slot + 2 * Long.BYTES, record.position().txid());
    memory.putLong(getVersionOffset(slot), record.membershipVersion().epoch());
    memory.putLong(getVersionOffset(slot) + Long.BYTES, record.membershipVersion().sequence());
    selectSlot(slot);
  }

  @Override
  public void deleteRecord() {
    selectSlot(NO_SLOT);
  }

  private void selectSlot(int slot) {
    VarHandle.storeStoreFence();
    memory.putInt(0, slot);
    VarHandle.storeStoreFence();
  }
}
