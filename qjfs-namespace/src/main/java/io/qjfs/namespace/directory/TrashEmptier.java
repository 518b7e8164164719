package io.qjfs.namespace.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.BackgroundTask;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.namespace.request.PathName;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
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
  }

  /** Returns whether {@code path} is a trash directory or is below one. */
  static boolean isInTrash(PathName path) {
    return path.getDepth() >= 3 && path.hasName(3, TRASH_NAME) && path.hasName(1, HOME_ROOT_NAME);
  }

  /** Returns the changes for the next users of the current scan, if one is due. */
  @Override
  public List<Change> collectChanges(CallContext context, long elapsedMillis) {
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
    int[] userCount = {0};
    int remainingCount =
        view.list(
            context.inode.getDirectory(),
            lastUserName,
            context.scratchInode,
            home -> {
              lastUserName = home.getName();
              if (findTrash(context, lastUserName) != NamespaceView.NO_DIRECTORY) {
                changes.add(new EmptyTrashChange(lastUserName));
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

  private static @Nullable Instant parseTimestamp(Inode entry) {
    try {
      return entry.isDirectory()
          ? NAME_FORMAT.parse(new String(entry.getName(), UTF_8), Instant::from)
          : null;
    } catch (DateTimeParseException _) {
      return null;
    }
  }

  private final class EmptyTrashChange extends GuardedChange {
    private final byte[] userName;

    EmptyTrashChange(byte[] userName) {
      this.userName = userName;
    }

    @Override
    public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
      int trash = findTrash(context, userName);
      if (trash == NamespaceView.NO_DIRECTORY) {
        return Outcomes.EMPTY;
      }
      NamespaceView view = context.getView();
      Instant now = Instant.ofEpochMilli(timeMillis);
      Instant cutoff = now.minus(trashInterval);
      boolean[] hasRecentTimestamp = {false};
      int[] entryCount = {0};
      view.list(
          trash,
          new byte[0],
          context.scratchInode,
          entry -> {
            Instant timestamp = parseTimestamp(entry);
            if (timestamp != null && timestamp.isBefore(cutoff)) {
              edit.remove(entry, timeMillis);
            } else if (timestamp != null && !timestamp.isAfter(now)) {
              hasRecentTimestamp[0] = true;
            }
            return ++entryCount[0] < ENTRIES_PER_CHANGE;
          });
      byte[] newName = NAME_FORMAT.format(now).getBytes(UTF_8);
      if (!hasRecentTimestamp[0]
          && !view.lookup(trash, newName, context.inode)
          && view.lookup(trash, CURRENT_NAME, context.inode)) {
        accessChanges.recordDirectory(view, trash);
        accessChanges.recordSubtree(view, context.inode);
        edit.move(context.inode, trash, newName, timeMillis);
      }
      return Outcomes.EMPTY;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("/user/" + new String(userName, UTF_8) + "/.Trash");
    }
  }
}
