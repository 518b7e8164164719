package io.qjfs.namespace.subtree;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.Acl;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.AccessChangeLog.Scope;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.NamespaceView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks one caller's access to every directory of a subtree, in slices that may use successive
 * versions. Each slice also examines what the {@link AccessChangeLog} reports since the previous
 * one, so the result is exact for the version of the last slice. Not thread-safe.
 */
public final class SubtreeAccessCheck {
  public enum Purpose {
    /** Needs full access to each non-empty directory, and obeys sticky bits. */
    REMOVAL,
    /** Needs read and execute access to each directory. */
    CONTENT_SUMMARY,
    /** Like a content summary, but HDFS also applies sticky bits. */
    QUOTA_USAGE
  }

  /**
   * Retains a finished check, because the call that has finished it may be an attempt that its
   * client has abandoned.
   */
  static final class ReadSlice implements SuspendedWalks.Slice<SubtreeAccessCheck> {
    private final CallContext context;
    private @Nullable RemoteError denial;

    ReadSlice(CallContext context) {
      this.context = context;
    }

    @Override
    public boolean runSlice(SubtreeAccessCheck check, int workLimit) {
      boolean isFinished = check.checkCommittedView(context, workLimit);
      denial = check.denial;
      check.denial = null;
      if (isFinished) {
        check.examinedEntryCount = 0;
      }
      return isFinished;
    }

    @Override
    public boolean retainsFinalState() {
      return true;
    }

    void throwIfDenied() throws RemoteError {
      if (denial != null) {
        throw denial;
      }
    }
  }

  /** The work of checking a directory, whose row and root node miss the cache. A file counts 1. */
  private static final int DIRECTORY_WORK = 4;

  /** Leaves a slice most of its work, whatever the depth of a directory. */
  private static final int MAX_ANCESTOR_WORK = SuspendedWalks.WORK_PER_SLICE / 4;

  /** Concurrent changes can add work without end, so a check fails after this many traversals. */
  private static final int MAX_TRAVERSAL_COUNT = 16;

  /** A directory whose entries after {@code startAfter} are not yet checked. */
  private static final class Listing {
    final VisitedDirectory directory;

    /** False if only the owners of the entries need a check. */
    final boolean includesSubtree;

    byte[] startAfter = {};

    /** The last slice that found the directory in the subtree. */
    int sliceNumber;

    Listing(VisitedDirectory directory, boolean includesSubtree, int sliceNumber) {
      this.directory = directory;
      this.includesSubtree = includesSubtree;
      this.sliceNumber = sliceNumber;
    }
  }

  private final AccessChangeLog accessChanges;
  private final Caller caller;
  private final Purpose purpose;
  private final int access;
  private final PathName rootPath;
  private final int rootDirectory;
  private final long rootInodeId;
  private final Deque<Listing> listings = new ArrayDeque<>();
  private final Deque<AccessChangeLog.Entry> uncheckedDirectories = new ArrayDeque<>();

  /**
   * The root and the moved directories whose descendants are all checked or queued. Moving one
   * again needs no further listing.
   */
  private final Set<Integer> coveredDirectories = new HashSet<>();

  /** The results of {@link #isInSubtree} in the current slice, for all visited ancestors. */
  private Map<Integer, Boolean> membershipCache = new HashMap<>();

  /** The number of directory entries and log entries examined since the check last finished. */
  private long examinedEntryCount;

  private long maxNameCount;

  /** The version of the previous slice, or 0. */
  private long version;

  private int sliceNumber;
  private int remainingWork;
  private @Nullable RemoteError denial;

  SubtreeAccessCheck(
      AccessChangeLog accessChanges, PathLookup lookup, Inode root, Purpose purpose) {
    this.accessChanges = accessChanges;
    this.purpose = purpose;
    caller = lookup.getCaller();
    access = purpose == Purpose.REMOVAL ? Permissions.ALL : Permissions.READ | Permissions.EXECUTE;
    rootPath = lookup.getPath();
    rootDirectory = root.getDirectory();
    rootInodeId = root.getId();
  }

  /** Returns whether {@code inode}, which {@code lookup} has resolved, needs a check at all. */
  public static boolean isRequired(NamespaceView view, PathLookup lookup, Inode inode) {
    return inode.isDirectory()
        && !lookup.isSuperuser()
        && !view.isSubtreeOwnedBy(inode.getDirectory(), lookup.getCaller().user());
  }

  boolean hasRoot(Inode inode) {
    return inode.getId() == rootInodeId;
  }

  /**
   * Runs a slice in a committed view that contains the root. Returns whether the check has
   * finished. After a denial, a further slice examines the same directory again.
   */
  boolean checkCommittedView(CallContext context, int workLimit) {
    long viewVersion = context.getView().getVersion();
    try {
      // Another thread may have run the previous slice, in a newer version.
      return viewVersion >= version && runSlice(context, viewVersion, workLimit);
    } catch (RemoteError error) {
      denial = error;
      return true;
    }
  }

  /** Returns whether the last slice in a committed view has denied access. */
  boolean isDenied() {
    return denial != null;
  }

  /**
   * Runs a slice on the sequencer. The latest version can be rolled back, so a further slice starts
   * again at the root.
   *
   * @return whether the check has finished
   * @throws RemoteError if access is denied
   */
  boolean checkLatestView(CallContext context, int workLimit) throws RemoteError {
    return runSlice(context, Long.MAX_VALUE, workLimit);
  }

  /** Uses the largest size so far, because a subtree may grow while its check is retained. */
  private void checkEntryLimit(NamespaceView view) throws RemoteError {
    maxNameCount = Math.max(maxNameCount, Quotas.countNames(view.getSummary(rootDirectory)));
    if (examinedEntryCount > MAX_TRAVERSAL_COUNT * maxNameCount + 2L * AccessChangeLog.CAPACITY) {
      throw createUnfinishedError(ErrorType.IO, rootPath);
    }
  }

  /** Counts the work that changes have added. The other listings are bounded by the depth. */
  private long countQueuedChanges() {
    return uncheckedDirectories.size()
        + listings.stream().filter(listing -> listing.directory.parent() == null).count();
  }

  private boolean runSlice(CallContext context, long newVersion, int workLimit) throws RemoteError {
    checkEntryLimit(context.getView());
    if (version == 0
        || !accessChanges.collectEntries(version, newVersion, uncheckedDirectories)
        || countQueuedChanges() > AccessChangeLog.CAPACITY) {
      listings.clear();
      uncheckedDirectories.clear();
      coveredDirectories.clear();
      uncheckedDirectories.add(new AccessChangeLog.Entry(0, rootDirectory, Scope.SUBTREE, null));
    } else if (coveredDirectories.size() > AccessChangeLog.CAPACITY) {
      coveredDirectories.clear();
    }
    version = newVersion == Long.MAX_VALUE ? 0 : newVersion;
    sliceNumber++;
    remainingWork = workLimit;
    try {
      while (remainingWork > 0 && !uncheckedDirectories.isEmpty()) {
        checkLogEntry(context, uncheckedDirectories.getFirst());
        uncheckedDirectories.removeFirst();
      }
      while (remainingWork > 0 && !listings.isEmpty()) {
        continueListing(context, listings.getLast());
      }
    } finally {
      membershipCache = new HashMap<>();
    }
    return uncheckedDirectories.isEmpty() && listings.isEmpty();
  }

  static RemoteError createUnfinishedError(ErrorType type, PathName path) {
    return new RemoteError(
        type,
        "The permission check of "
            + path
            + " did not finish, because too many directories changed during the call. The call had"
            + " no effect. Retry.");
  }

  private void checkLogEntry(CallContext context, AccessChangeLog.Entry entry) throws RemoteError {
    NamespaceView view = context.getView();
    if (!isInSubtree(view, entry.directory())) {
      return;
    }
    examinedEntryCount++;
    Inode directory = context.scratchInode;
    view.readDirectory(entry.directory(), directory);
    remainingWork -= DIRECTORY_WORK;
    String name =
        hasRoot(directory)
            ? rootPath.toString()
            : "(inode " + directory.getId() + " below " + rootPath + ")";
    var start = new VisitedDirectory(null, name, entry.directory());
    if (!isAccessible(directory)) {
      throw Permissions.createAccessError(
          caller, access, findPath(view, start), directory.getAttributes(), true);
    }
    byte[] childName = entry.childName();
    if (entry.scope() == Scope.SUBTREE) {
      if (needsListing(view, directory) && coveredDirectories.add(entry.directory())) {
        listings.add(new Listing(start, true, sliceNumber));
      }
    } else if (entry.scope() == Scope.ALL_CHILDREN && requiresOwnedChildren(directory)) {
      listings.add(new Listing(start, false, sliceNumber));
    } else if (childName != null
        && requiresOwnedChildren(directory)
        && view.lookup(entry.directory(), childName, context.scratchInode)) {
      checkOwner(view, start, context.scratchInode);
    }
  }

  /** Lists until the end, a denial, a subdirectory that needs a listing, or the work limit. */
  private void continueListing(CallContext context, Listing listing) throws RemoteError {
    NamespaceView view = context.getView();
    if (listing.sliceNumber != sliceNumber && !isInSubtree(view, listing.directory.number())) {
      listings.removeLast();
      return;
    }
    listing.sliceNumber = sliceNumber;
    Inode entry = context.scratchInode;
    view.readDirectory(listing.directory.number(), entry);
    remainingWork -= DIRECTORY_WORK;
    boolean requiresOwner = requiresOwnedChildren(entry);
    if (!requiresOwner && !listing.includesSubtree) {
      listings.removeLast();
      return;
    }
    boolean[] isSettled = {true};
    boolean[] isExhausted = {true};
    view.list(
        listing.directory.number(),
        listing.startAfter,
        entry,
        _ -> {
          remainingWork -= entry.isDirectory() ? DIRECTORY_WORK : 1;
          examinedEntryCount++;
          isSettled[0] =
              (!requiresOwner || Permissions.isOwner(caller, entry.getAttributes()))
                  && (!listing.includesSubtree
                      || !entry.isDirectory()
                      || (isAccessible(entry) && !needsListing(view, entry)));
          isExhausted[0] = isSettled[0] && remainingWork > 0;
          return isExhausted[0];
        });
    if (!isSettled[0]) {
      enterOrDenyEntry(view, listing.directory, entry, requiresOwner);
    } else if (isExhausted[0]) {
      listings.removeLast();
    }
    if (entry.getNameLength() > 0) {
      listing.startAfter = entry.getName();
    }
  }

  private void enterOrDenyEntry(
      NamespaceView view, VisitedDirectory parent, Inode entry, boolean requiresOwner)
      throws RemoteError {
    if (requiresOwner) {
      checkOwner(view, parent, entry);
    }
    if (!isAccessible(entry)) {
      throw Permissions.createAccessError(
          caller, access, formatPath(view, parent, entry), entry.getAttributes(), true);
    }
    var directory = new VisitedDirectory(parent, decodeName(entry), entry.getDirectory());
    listings.add(new Listing(directory, true, sliceNumber));
  }

  private void checkOwner(NamespaceView view, VisitedDirectory parent, Inode entry)
      throws RemoteError {
    if (!Permissions.isOwner(caller, entry.getAttributes())) {
      throw Permissions.createStickyBitError(caller, formatPath(view, parent, entry));
    }
  }

  private String formatPath(NamespaceView view, VisitedDirectory parent, Inode entry) {
    return parent.formatPath(start -> findPath(view, start), decodeName(entry));
  }

  private static String decodeName(Inode entry) {
    return new String(entry.getNameBuffer(), 0, entry.getNameLength(), UTF_8);
  }

  /** Returns the path for an error message, unless finding it would scan large ancestors. */
  private String findPath(NamespaceView view, VisitedDirectory start) {
    if (start.number() == rootDirectory) {
      return start.name();
    }
    long entryCount = 0;
    for (int ancestor = view.getParent(start.number());
        ancestor != NamespaceView.NO_DIRECTORY;
        ancestor = view.getParent(ancestor)) {
      entryCount += view.getChildCount(ancestor);
    }
    return entryCount <= SuspendedWalks.WORK_PER_SLICE
        ? view.getPath(start.number())
        : start.name();
  }

  /**
   * A freed or removed directory has no parent. A reused number is in the log. A directory outside
   * the subtree costs no work; the caller discards it, so its ancestors are no longer covered.
   */
  private boolean isInSubtree(NamespaceView view, int directory) {
    List<Integer> ancestors = new ArrayList<>();
    int ancestor = directory;
    while (ancestor != rootDirectory
        && ancestor != NamespaceView.NO_DIRECTORY
        && !membershipCache.containsKey(ancestor)) {
      ancestors.add(ancestor);
      ancestor = view.getParent(ancestor);
    }
    boolean isMember = membershipCache.getOrDefault(ancestor, ancestor == rootDirectory);
    ancestors.forEach(number -> membershipCache.put(number, isMember));
    if (isMember) {
      remainingWork -= Math.min(ancestors.size(), MAX_ANCESTOR_WORK);
    } else {
      ancestors.forEach(coveredDirectories::remove);
    }
    return isMember;
  }

  private boolean isAccessible(Inode directory) {
    return (purpose == Purpose.REMOVAL && directory.getChildCount() == 0)
        || Permissions.grantsAccess(
            caller, directory.getAttributes(), directory.getExtension(), access);
  }

  private boolean requiresOwnedChildren(Inode directory) {
    return purpose != Purpose.CONTENT_SUMMARY
        && Permissions.restrictsRemoval(caller, directory.getAttributes());
  }

  /**
   * Returns false if the store's summary of {@code directory} proves access to everything below it.
   */
  private boolean needsListing(NamespaceView view, Inode directory) {
    int number = directory.getDirectory();
    return requiresOwnedChildren(directory)
        || (view.getSummary(number).directoryCount() > 1
            && !isAccessInherited(view, directory)
            && !view.isSubtreeOwnedBy(number, caller.user()));
  }

  private boolean isAccessInherited(NamespaceView view, Inode directory) {
    if (purpose == Purpose.REMOVAL || !view.isReadAccessInherited(directory.getDirectory())) {
      return false;
    }
    byte[] extension = directory.getExtension();
    return view.isGroupInherited(directory.getDirectory())
        ? Permissions.grantsAccessWithoutOwnership(
            caller, directory.getAttributes(), extension, access)
        : new Acl(
                directory.getAttributes().getPermission(),
                InodeExtension.decodeAclEntries(extension))
            .grantsAccessByName(caller, access);
  }
}
