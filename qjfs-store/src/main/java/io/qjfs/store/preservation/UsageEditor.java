package io.qjfs.store.preservation;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;

import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.RecordWriter;
import io.qjfs.store.history.SnapshotUsage;
import io.qjfs.store.history.UsageRecord;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.Summary;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Adds {@link SnapshotUsage} to directories and, in {@link #flushDeltas}, to their ancestors. */
final class UsageEditor {
  private final NamespaceView view;
  private final RecordWriter records;
  private final HistoryReader history;
  private final SequencedMap<DirectoryId, SnapshotUsage> deltas = new LinkedHashMap<>();
  private final Inode scratch = new Inode();

  UsageEditor(NamespaceView view, RecordWriter records) {
    this.view = view;
    this.records = records;
    history = new HistoryReader(view);
  }

  /** A directory without a record must stay in use until the next flush. */
  void addDelta(DirectoryId directory, SnapshotUsage delta) {
    if (!directory.isNone() && !delta.equals(SnapshotUsage.ZERO)) {
      deltas.merge(directory, delta, SnapshotUsage::add);
    }
  }

  void discardDeltas() {
    deltas.clear();
  }

  void flushDeltas() {
    while (!deltas.isEmpty()) {
      Map.Entry<DirectoryId, SnapshotUsage> delta = deltas.pollFirstEntry();
      if (!delta.getValue().equals(SnapshotUsage.ZERO)) {
        UsageRecord old = readRecord(delta.getKey());
        new UsageRecord(old.parent(), old.usage().add(delta.getValue()), old.includesUnfreed())
            .writeTo(records, delta.getKey().inodeId());
        addDelta(old.parent(), delta.getValue());
      }
    }
  }

  /** Precedes a move, or a removal after which no ancestor is charged with the subtree. */
  void reparentDirectory(DirectoryId directory, int newParent) {
    flushDeltas();
    UsageRecord old = UsageRecord.findRecord(view, directory.inodeId());
    if (old != null) {
      DirectoryId parent = getDirectoryId(newParent);
      new UsageRecord(parent, old.usage(), false).writeTo(records, directory.inodeId());
      addDelta(old.parent(), old.usage().negate());
      addDelta(parent, old.usage());
      flushDeltas();
    }
  }

  /** Precedes a removal. The ancestors stay charged with each descendant until it is freed. */
  void chargeUnfreedInodes(DirectoryId directory) {
    flushDeltas();
    UsageRecord old = readRecord(directory);
    new UsageRecord(old.parent(), old.usage(), true).writeTo(records, directory.inodeId());
    Summary descendants = view.getSummary(directory.number()).add(Summary.ONE_DIRECTORY.negate());
    addDelta(directory, SnapshotUsage.ofRemoved(descendants));
  }

  /** Returns a detached directory if it {@link UsageRecord#includesUnfreed}, otherwise none. */
  DirectoryId findUnfreedAccount(int detachedDirectory) {
    DirectoryId directory = getDirectoryId(detachedDirectory);
    return readRecord(directory).includesUnfreed() ? directory : DirectoryId.NONE;
  }

  /** Precedes the freeing of a detached directory without descendants. */
  void finishFreeing(DirectoryId directory) {
    flushDeltas();
    UsageRecord old = readRecord(directory);
    new UsageRecord(old.parent(), old.usage(), false).writeTo(records, directory.inodeId());
  }

  DirectoryId getDirectoryId(int directory) {
    if (directory == NO_DIRECTORY) {
      return DirectoryId.NONE;
    }
    view.readDirectory(directory, scratch);
    return DirectoryId.fromInode(scratch);
  }

  private UsageRecord readRecord(DirectoryId directory) {
    UsageRecord usage = UsageRecord.findRecord(view, directory.inodeId());
    if (usage != null) {
      return usage;
    }
    if (!history.readCurrentDirectory(directory, scratch)) {
      throw new IllegalStateException(
          "A freed directory has no usage record: directory=" + directory);
    }
    return new UsageRecord(getDirectoryId(scratch.parent), SnapshotUsage.ZERO, false);
  }
}
