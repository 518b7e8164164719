package io.qjfs.store.preservation;

import static io.qjfs.store.inode.NamespaceView.NO_DIRECTORY;

import io.qjfs.store.encoding.Bytes;
import io.qjfs.store.encoding.Name;
import io.qjfs.store.history.DirectoryId;
import io.qjfs.store.history.DirectoryVersion;
import io.qjfs.store.history.EntryVersion;
import io.qjfs.store.history.EntryVersion.Removal;
import io.qjfs.store.history.FileHistory;
import io.qjfs.store.history.HistoryKeys;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.InodeLocation;
import io.qjfs.store.history.NameTable;
import io.qjfs.store.history.RecordWriter;
import io.qjfs.store.history.SnapshotCoverage;
import io.qjfs.store.history.SnapshotCoverage.Coverage;
import io.qjfs.store.history.SnapshotUsage;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.RecordType;
import io.qjfs.store.inode.Summary;
import io.qjfs.store.version.LatestVersion;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Creates {@link DirectoryVersion}s, and adds the first state of each changed entry to them. */
final class VersionEditor {
  private final LatestVersion latest;
  private final SnapshotCoverage coverage;
  private final RecordWriter records;
  private final UsageEditor usage;
  private final HistoryReader history;
  private final Inode scratch = new Inode();

  VersionEditor(LatestVersion latest, RecordWriter records, UsageEditor usage) {
    this.latest = latest;
    this.records = records;
    this.usage = usage;
    coverage = latest.snapshots;
    history = new HistoryReader(latest);
  }

  /** Returns the key that assigns a version to the newest snapshot that it serves. */
  static byte[] encodeOwnerKey(long ownerLabel, DirectoryVersion version) {
    return HistoryKeys.encodeKey(ownerLabel, version.directory().inodeId(), version.label());
  }

  /**
   * Precedes every change in a directory's subtree. Returns the table for its changed entries, or
   * null if no snapshot contains it.
   */
  @Nullable NameTable preserveDirectory(int directory) {
    if (!coverage.hasSnapshots()) {
      return null;
    }
    Coverage start = coverage.getCoverage(directory);
    for (Coverage next = start; !next.isPreserved; ) {
      next.isPreserved = true;
      next.changes = next.snapshots.isEmpty() ? null : findOrAddLastVersion(next).entries();
      int parent = latest.getParent(next.directory.number());
      if (parent != NO_DIRECTORY) {
        next = coverage.getCoverage(parent);
      }
    }
    return start.changes;
  }

  /** Precedes the creation of a name, or a move to it. */
  void preserveAbsence(int parent, Name name) {
    NameTable changes = preserveDirectory(parent);
    if (changes != null && changes.findValue(latest, name.toArray()) == null) {
      changes.putValue(latest, records, name.toArray(), EntryVersion.ABSENT.toBytes());
    }
  }

  /** Precedes a change of a file's fields. Returns its history, which may be a new one. */
  @Nullable FileHistory preserveFile(Inode file, @Nullable FileHistory fileHistory) {
    NameTable changes = preserveDirectory(file.parent);
    if (changes == null || changes.findValue(latest, file.getName()) != null) {
      return fileHistory;
    }
    FileHistory result = FileHistoryEditor.createIfAbsent(fileHistory, file);
    changes.putValue(
        latest, records, file.getName(), FileHistoryEditor.addImage(result, file).toBytes());
    return result;
  }

  /**
   * Precedes the removal of a name. Returns whether a snapshot has the inode there.
   *
   * @param fileHistory supplies the history of a file, and creates it if need be
   */
  boolean preserveRemoval(Inode inode, Removal removal, Supplier<FileHistory> fileHistory) {
    NameTable changes = preserveDirectory(inode.parent);
    if (changes == null) {
      return false;
    }
    byte[] name = inode.getName();
    byte[] value = changes.findValue(latest, name);
    EntryVersion entry;
    if (value != null) {
      entry = EntryVersion.fromBytes(value);
    } else if (!coverage.mayHaveHistory(inode.id)) {
      // The cleanup has passed the record of the name's absence to an earlier version.
      return false;
    } else if (inode.isDirectory()) {
      entry = new EntryVersion(inode.id, inode.directory, Bytes.EMPTY, Removal.NONE, Summary.ZERO);
    } else {
      entry = FileHistoryEditor.addImage(fileHistory.get(), inode);
    }
    if (entry.isAbsent()) {
      changes.removeValue(latest, records, name);
    } else if (entry.inodeId() == inode.id && entry.removal() == Removal.NONE) {
      Coverage parent = coverage.getCoverage(inode.parent);
      entry = chargeEntry(parent.directory, parent.getNewestLabel(), entry, removal, fileHistory);
      changes.putValue(latest, records, name, entry.toBytes());
    }
    return entry.inodeId() == inode.id;
  }

  /** Charges {@code parent} with an entry of the snapshot {@code label}, and returns the entry. */
  EntryVersion chargeEntry(
      DirectoryId parent,
      long label,
      EntryVersion entry,
      Removal removal,
      Supplier<FileHistory> fileHistory) {
    Summary charge;
    if (entry.isFile()) {
      charge = FileHistoryEditor.summarizeImage(fileHistory.get(), entry, removal);
    } else {
      // The entries of a deleted directory have their own charges.
      charge =
          removal == Removal.DELETED
              ? Summary.ONE_DIRECTORY
              : history.getSummary(entry.getDirectoryId(), label);
    }
    usage.addDelta(parent, SnapshotUsage.ofRemoved(charge));
    return entry.withRemoval(removal, charge);
  }

  /** Saves the name that a directory is about to lose. */
  void preserveName(Inode directory) {
    if (preserveDirectory(directory.directory) != null) {
      DirectoryVersion version = findOrAddLastVersion(coverage.getCoverage(directory.directory));
      if (version.location().name().length == 0) {
        version.withName(directory.getName()).writeTo(records);
      }
    }
  }

  /** The last version may be that of a deleted snapshot, which then still takes the changes. */
  private DirectoryVersion findOrAddLastVersion(Coverage directory) {
    long label = directory.getNewestLabel();
    List<DirectoryVersion> versions =
        history.listVersions(directory.directory.inodeId(), label, Integer.MAX_VALUE);
    if (!versions.isEmpty()) {
      return versions.getLast();
    }
    int number = directory.directory.number();
    latest.readDirectory(number, scratch);
    var version =
        new DirectoryVersion(
            directory.directory,
            label,
            new InodeLocation(usage.getDirectoryId(scratch.parent), Bytes.EMPTY),
            NameTable.allocateTable(latest, records),
            directory.snapshots,
            DirectoryVersion.encodeFields(scratch, latest.getSummary(number)));
    version.writeTo(records);
    records.putRecord(RecordType.VERSION_OWNER, encodeOwnerKey(label, version), Bytes.EMPTY);
    return version;
  }
}
