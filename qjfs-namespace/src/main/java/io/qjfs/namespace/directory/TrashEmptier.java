package io.qjfs.namespace.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.namespace.access.SnapshotRules;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Maintains each {@code /user/NAME/.Trash} as HDFS does: once per trash interval it renames {@code
 * Current} to a timestamp, and it deletes the timestamps older than the interval. Not thread-safe.
 */
public final class TrashEmptier implements BackgroundTask {
  private static final byte[] HOME_ROOT_NAME = "user".getBytes(UTF_8);
  private static final byte[] TRASH_NAME = ".Trash".getBytes(UTF_8);
  private static final byte[] CURRENT_NAME = "Current".getBytes(UTF_8);
  private static final int SCANS_PER_INTERVAL = 10;
  private static final int USERS_PER_CALL = 64;
  private static final int ENTRIES_PER_CHANGE = 64;

  /** In local time, because {@code hdfs dfs -expunge} parses the same names that way. */
  static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("yyMMddHHmmss", Locale.ROOT).withZone(ZoneId.systemDefault());

  /** {@code hdfs dfs -expunge} appends it if the timestamp exists already. */
  private static final Pattern COLLISION_SUFFIX = Pattern.compile("-[0-9]+$");

  /** By user name: the changes that continue a listing. The sequencer adds them. */
  private final ConcurrentSkipListMap<byte[], EmptyTrashChange> continuations =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

  private final TrashClock clock;
  private final Duration trashInterval;
  private final AccessChangeLog accessChanges;
  private final LongSupplier clockMillis;
  private long lastScanMillis;
  private byte[] lastUserName = {};

  public TrashEmptier(
      Duration trashInterval, AccessChangeLog accessChanges, LongSupplier clockMillis) {
    this.trashInterval = trashInterval;
    this.accessChanges = accessChanges;
    this.clockMillis = clockMillis;
    clock = new TrashClock(trashInterval, clockMillis);
  }

  @Override
  public void becomeActive() {
    clock.becomeActive();
  }

  /** Returns whether {@code path} is a trash directory or is below one. */
  static boolean isInTrash(PathName path) {
    return path.getDepth() >= 3 && path.hasName(3, TRASH_NAME) && path.hasName(1, HOME_ROOT_NAME);
  }

  /** Returns whether {@code path} is {@code /user} or a home directory. */
  static boolean isAboveTrash(PathName path) {
    return (path.getDepth() == 1 || path.getDepth() == 2) && path.hasName(1, HOME_ROOT_NAME);
  }

  /** Returns whether a rename may put entries into a trash directory that were in none. */
  static boolean entersTrash(
      CallContext context, Inode source, PathName sourcePath, PathName targetPath) {
    if (isInTrash(sourcePath)) {
      return false;
    }
    if (!isAboveTrash(targetPath)) {
      return isInTrash(targetPath);
    }
    boolean keepsDepth = isAboveTrash(sourcePath) && sourcePath.getDepth() == targetPath.getDepth();
    return !keepsDepth
        && source.getChildCount() > 0
        && (targetPath.getDepth() == 1
            || context.getView().lookup(source.getDirectory(), TRASH_NAME, context.scratchInode));
  }

  /** Returns whether a rename gives {@code Current} another name in a trash directory. */
  static boolean createsCheckpoint(PathName sourcePath, PathName targetPath) {
    return sourcePath.getDepth() == 4
        && targetPath.getDepth() == 4
        && sourcePath.hasName(4, CURRENT_NAME)
        && isInTrash(sourcePath)
        && isInTrash(targetPath);
  }

  /**
   * Stores the time at which {@code current} is renamed as its modification time. The new name does
   * not determine that instant, because it omits the time zone.
   */
  static void recordCheckpointTime(Inode current, long timeMillis, EditBuilder edit) {
    edit.setTimes(current, timeMillis, current.getAccessTime());
  }

  @Override
  public List<Change> collectChanges(CallContext context, long elapsedMillis) {
    List<Change> changes = new ArrayList<>(scanNextUsers(context));
    for (int count = 0; count < USERS_PER_CALL && !continuations.isEmpty(); count++) {
      changes.add(continuations.pollFirstEntry().getValue());
    }
    return changes;
  }

  /** Returns the changes for the next users of the current scan, if one is due. */
  private List<Change> scanNextUsers(CallContext context) {
    long intervalMillis = trashInterval.toMillis();
    long nowMillis = clockMillis.getAsLong();
    NamespaceView view = context.getView();
    if (intervalMillis == 0
        || nowMillis - lastScanMillis < intervalMillis / SCANS_PER_INTERVAL
        || !view.lookup(NamespaceView.ROOT_DIRECTORY, HOME_ROOT_NAME, context.inode)
        || !context.inode.isDirectory()) {
      return List.of();
    }
    List<Change> changes = new ArrayList<>();
    if (lastUserName.length == 0) {
      changes.add(clock.createUpdateChange());
    }
    int[] userCount = {0};
    int remainingCount =
        view.list(
            context.inode.getDirectory(),
            lastUserName,
            context.scratchInode,
            home -> {
              lastUserName = home.getName();
              if (findTrash(context, lastUserName) != NamespaceView.NO_DIRECTORY) {
                changes.add(new EmptyTrashChange(lastUserName, new byte[0], false));
              }
              return ++userCount[0] < USERS_PER_CALL;
            });
    if (remainingCount == 0) {
      lastScanMillis = nowMillis;
      lastUserName = new byte[0];
    }
    return List.copyOf(changes);
  }

  /** Returns the user's trash directory if it exists and is not empty. */
  private static int findTrash(CallContext context, byte[] userName) {
    int directory = NamespaceView.ROOT_DIRECTORY;
    for (byte[] name : List.of(HOME_ROOT_NAME, userName, TRASH_NAME)) {
      if (!context.getView().lookup(directory, name, context.inode)
          || context.inode.getChildCount() == 0) {
        return NamespaceView.NO_DIRECTORY;
      }
      directory = context.inode.getDirectory();
    }
    return directory;
  }

  private static @Nullable ZonedDateTime parseTimestamp(Inode entry) {
    String name = COLLISION_SUFFIX.matcher(new String(entry.getName(), UTF_8)).replaceFirst("");
    try {
      return entry.isDirectory() ? NAME_FORMAT.parse(name, ZonedDateTime::from) : null;
    } catch (DateTimeParseException _) {
      return null;
    }
  }

  /**
   * Returns whether every instant with the name {@code timestamp} precedes {@code cutoff}. A name
   * omits the milliseconds, and occurs twice when daylight saving time ends.
   */
  static boolean isExpired(ZonedDateTime timestamp, Instant cutoff) {
    return timestamp.withLaterOffsetAtOverlap().toEpochSecond() < cutoff.getEpochSecond();
  }

  /** Examines the next entries after {@code startAfter} in one user's trash directory. */
  private final class EmptyTrashChange extends GuardedChange {
    private final byte[] userName;
    private final byte[] startAfter;
    private final boolean followsRecentTimestamp;
    private final List<ServerAction> actions = new ArrayList<>();

    EmptyTrashChange(byte[] userName, byte[] startAfter, boolean followsRecentTimestamp) {
      this.userName = userName;
      this.startAfter = startAfter;
      this.followsRecentTimestamp = followsRecentTimestamp;
    }

    /** A new scan must not displace one that is closer to its end. */
    private EmptyTrashChange selectLater(EmptyTrashChange other) {
      return Arrays.compareUnsigned(startAfter, other.startAfter) > 0 ? this : other;
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      actions.clear();
      int trash = findTrash(context, userName);
      if (trash == NamespaceView.NO_DIRECTORY) {
        return Outcomes.EMPTY;
      }
      NamespaceView view = context.getView();
      Instant now = Instant.ofEpochMilli(timeMillis);
      Instant cutoff = now.minus(trashInterval);
      long deletionCutoffMillis = clock.computeCutoffMillis(context, timeMillis);
      boolean[] hasRecentTimestamp = {followsRecentTimestamp};
      byte[][] lastName = {startAfter};
      int[] entryCount = {0};
      int remainingCount =
          view.list(
              trash,
              startAfter,
              context.scratchInode,
              entry -> {
                lastName[0] = entry.getName();
                ZonedDateTime timestamp = parseTimestamp(entry);
                if (timestamp != null && isExpired(timestamp, cutoff)) {
                  if (entry.getModificationTime() < deletionCutoffMillis
                      && !SnapshotRules.containsSnapshots(view, entry)) {
                    edit.remove(entry, timeMillis);
                    addAction("delete", lastName[0], null);
                  }
                } else if (timestamp != null && !timestamp.toInstant().isAfter(now)) {
                  hasRecentTimestamp[0] = true;
                }
                return ++entryCount[0] < ENTRIES_PER_CHANGE;
              });
      if (remainingCount > 0) {
        continuations.merge(
            userName,
            new EmptyTrashChange(userName, lastName[0], hasRecentTimestamp[0]),
            EmptyTrashChange::selectLater);
        return Outcomes.EMPTY;
      }
      byte[] newName = NAME_FORMAT.format(now).getBytes(UTF_8);
      if (!hasRecentTimestamp[0]
          && !view.lookup(trash, newName, context.inode)
          && view.lookup(trash, CURRENT_NAME, context.inode)
          && !SnapshotRules.containsSnapshots(view, context.inode)) {
        accessChanges.recordDirectory(view, trash);
        accessChanges.recordSubtree(view, context.inode);
        recordCheckpointTime(context.inode, timeMillis, edit);
        // The wall clock may have moved backward since the start of the scan.
        clock.updateRecord(context, timeMillis, edit);
        edit.move(context.inode, trash, newName, timeMillis);
        addAction("rename", CURRENT_NAME, formatPath(newName));
      }
      return Outcomes.EMPTY;
    }

    private String formatPath(byte[] name) {
      return getDescription().source() + "/" + new String(name, UTF_8);
    }

    private void addAction(String method, byte[] name, @Nullable String destination) {
      actions.add(
          new ServerAction(method, new ChangeDescription(formatPath(name), destination, "trash")));
    }

    @Override
    public List<ServerAction> getPlannedActions() {
      return actions;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("/user/" + new String(userName, UTF_8) + "/.Trash");
    }
  }
}
