package io.qjfs.namespace.accesstime;

import static io.qjfs.namespace.accesstime.AccessQueue.FINGERPRINT_OFFSET;
import static io.qjfs.namespace.accesstime.AccessQueue.NAME_OFFSET;
import static io.qjfs.namespace.accesstime.AccessQueue.getNameLength;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.SafeMode;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.tree.NamespacePrefetcher;
import java.nio.ByteBuffer;

/**
 * Sets the access times of the files in {@link AccessQueue#removeEntries}, in one edit. It skips a
 * file that was moved, deleted, replaced or given another access time after its read. An entry can
 * therefore be delayed or repeated, and never overwrites a later {@code setTimes}.
 */
public final class AccessTimeChange implements Change {
  private final byte[] entries;
  private final ByteBuffer fields;

  public AccessTimeChange(byte[] entries) {
    this.entries = entries;
    fields = ByteBuffer.wrap(entries);
  }

  @Override
  public void addPrefetchHints(NamespacePrefetcher prefetcher) {
    for (int offset = 0; offset < entries.length; offset = getNextOffset(offset)) {
      prefetcher.addEntry(
          fields.getInt(offset), entries, offset + NAME_OFFSET, getNameLength(entries, offset));
    }
  }

  @Override
  public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) {
    NamespaceView view = context.getView();
    if (SafeMode.isEnabled(view)) {
      return Outcomes.EMPTY;
    }
    Inode file = context.inode;
    for (int offset = 0; offset < entries.length; offset = getNextOffset(offset)) {
      int directory = fields.getInt(offset);
      if (view.isDirectoryReachable(directory)
          && view.lookup(
              directory, entries, offset + NAME_OFFSET, getNameLength(entries, offset), file)
          && AccessQueue.computeFingerprint(file) == fields.getLong(offset + FINGERPRINT_OFFSET)
          && file.getAccessTime() < timeMillis) {
        edit.recordAccess(file, timeMillis);
      }
    }
    return Outcomes.EMPTY;
  }

  @Override
  public ChangeDescription getDescription() {
    return new ChangeDescription("access times");
  }

  private int getNextOffset(int offset) {
    return offset + NAME_OFFSET + getNameLength(entries, offset);
  }
}
