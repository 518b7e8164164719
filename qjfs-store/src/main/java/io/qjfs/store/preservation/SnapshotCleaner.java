package io.qjfs.store.preservation;

import static java.util.Objects.requireNonNull;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.DirectoryVersion;
import io.qjfs.store.history.EntryVersion;
import io.qjfs.store.history.EntryVersion.Removal;
import io.qjfs.store.history.FileHistory;
import io.qjfs.store.history.HistoryKeys;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.NameTable;
import io.qjfs.store.history.RecordWriter;
import io.qjfs.store.history.SnapshotUsage;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.version.LatestVersion;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Disposes of the directory versions of deleted snapshots, in bounded steps. A version passes to
 * the previous snapshot that contains its directory. If that one has a version already, they are
 * merged. Every intermediate state reads correctly.
 */
final class SnapshotCleaner {
  /** The work of one record, in the units of {@code EditBuilder.freeDetached}. */
  static final int RECORD_WORK = 8;

  private static final int BATCH_SIZE = 64;

  private final LatestVersion latest;
  private final RecordWriter records;
  private final UsageEditor usage;
  private final FileHistoryEditor files;
  private final VersionEditor versions;
  private int remainingWork;

  SnapshotCleaner(
      LatestVersion latest,
      RecordWriter records,
      UsageEditor usage,
      FileHistoryEditor files,
      VersionEditor versions) {
    this.latest = latest;
    this.records = records;
    this.usage = usage;
    this.files = files;
    this.versions = versions;
  }

  void freeSnapshots(int workLimit) {
    for (remainingWork = workLimit; remainingWork > 0; remainingWork -= RECORD_WORK) {
      byte[] labelKey = HistoryReader.findKey(latest, RecordType.DELETED_SNAPSHOT, Bytes.EMPTY);
      if (labelKey == null) {
        return;
      }
      byte[] ownerKey = HistoryReader.findKey(latest, RecordType.VERSION_OWNER, labelKey);
      if (ownerKey != null
          && HistoryKeys.decodeNumber(ownerKey, 0) == HistoryKeys.decodeNumber(labelKey, 0)) {
        cleanVersion(ownerKey);
        continue;
      }
      byte[] moveKey =
          latest.snapshots.hasSnapshots()
              ? null
              : HistoryReader.findKey(latest, RecordType.DIRECTORY_MOVE, Bytes.EMPTY);
      if (moveKey != null) {
        records.removeRecord(RecordType.DIRECTORY_MOVE, moveKey);
      } else {
        records.removeRecord(RecordType.DELETED_SNAPSHOT, labelKey);
      }
    }
  }

  private void cleanVersion(byte[] ownerKey) {
    var history = new HistoryReader(latest);
    long inodeId = HistoryKeys.decodeNumber(ownerKey, 1);
    DirectoryVersion version =
        requireNonNull(history.findVersion(inodeId, HistoryKeys.decodeNumber(ownerKey, 2)));
    long previousLabel = latest.snapshots.findNewestLabel(version.snapshots());
    DirectoryVersion previous = previousLabel == 0 ? null : findPrevious(version, previousLabel);
    if (previousLabel != 0 && previous == null) {
      records.removeRecord(RecordType.VERSION_OWNER, ownerKey);
      records.putRecord(
          RecordType.VERSION_OWNER,
          VersionEditor.encodeOwnerKey(previousLabel, version),
          Bytes.EMPTY);
      return;
    }
    NavigableMap<byte[], byte[]> batch =
        history.collectChanges(List.of(version), Bytes.EMPTY, BATCH_SIZE);
    boolean isLastBatch = batch.size() < BATCH_SIZE;
    while (remainingWork > 0 && !batch.isEmpty()) {
      Map.Entry<byte[], byte[]> change = batch.pollFirstEntry();
      remainingWork -= RECORD_WORK;
      version.entries().removeValue(latest, records, change.getKey());
      EntryVersion entry = EntryVersion.fromBytes(change.getValue());
      if (previous == null) {
        releaseEntry(version.directory(), change.getKey(), entry);
      } else {
        mergeEntry(previous, previousLabel, change.getKey(), entry);
      }
    }
    if (isLastBatch && batch.isEmpty()) {
      if (previous != null && previous.location().name().length == 0) {
        previous.withName(version.location().name()).writeTo(records);
      }
      records.removeRecord(RecordType.DIRECTORY_VERSION, version.getKey());
      records.removeRecord(RecordType.VERSION_OWNER, ownerKey);
      latest.snapshots.invalidateDirectory(version.directory().number());
    }
  }

  /** Returns the version just before {@code version}, unless it precedes {@code firstLabel}. */
  private @Nullable DirectoryVersion findPrevious(DirectoryVersion version, long firstLabel) {
    var history = new HistoryReader(latest);
    long inodeId = version.directory().inodeId();
    DirectoryVersion previous = null;
    for (DirectoryVersion next = history.findVersion(inodeId, firstLabel);
        next != null && next.label() < version.label();
        next = history.findVersion(inodeId, next.label() + 1)) {
      previous = next;
    }
    return previous;
  }

  private void mergeEntry(DirectoryVersion previous, long label, byte[] name, EntryVersion entry) {
    NameTable target = previous.entries();
    byte[] value = target.findValue(latest, name);
    if (value == null) {
      target.putValue(latest, records, name, entry.toBytes());
      return;
    }
    EntryVersion earlier = EntryVersion.fromBytes(value);
    if (earlier.isAbsent()) {
      if (!existsAfter(previous, name)) {
        target.removeValue(latest, records, name);
      }
    } else if (earlier.inodeId() == entry.inodeId()
        && earlier.removal() == Removal.NONE
        && entry.removal() != Removal.NONE) {
      EntryVersion charged =
          versions.chargeEntry(
              previous.directory(),
              label,
              earlier,
              entry.removal(),
              () -> requireNonNull(FileHistory.findHistory(latest, entry.inodeId())));
      target.putValue(latest, records, name, charged.toBytes());
    }
    releaseEntry(previous.directory(), name, entry);
  }

  private boolean existsAfter(DirectoryVersion version, byte[] name) {
    return new HistoryReader(latest)
        .openEntries(version.directory(), version.label() + 1)
        .containsName(name);
  }

  private void releaseEntry(DirectoryId parent, byte[] name, EntryVersion entry) {
    usage.addDelta(parent, SnapshotUsage.ofRemoved(entry.charge().negate()));
    if (entry.isFile()) {
      FileHistory history = requireNonNull(files.beginUpdate(entry.inodeId()));
      remainingWork -= files.removeImage(history, name, entry);
      files.finishUpdate(history);
    }
  }
}
