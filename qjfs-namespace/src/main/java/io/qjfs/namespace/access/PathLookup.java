package io.qjfs.namespace.access;

import static java.util.Objects.requireNonNull;

import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.history.HistoryReader;
import io.qjfs.store.history.SnapshotView;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.inode.PathHint;
import io.qjfs.store.tree.NamespacePrefetcher;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Resolves one path for one caller, and checks permissions on the result. Not thread-safe.
 *
 * <p>The <em>ancestor</em> is the deepest existing directory above the last name. After {@link
 * #prepareLookup} on an event loop, the sequencer continues from that directory unless the path
 * changed.
 */
public final class PathLookup {
  /** Bounds the heap that a queued change retains. It covers the prefix of a {@link PathHint}. */
  private static final int MAX_STORED_DIRECTORIES = 32;

  private final Caller caller;
  private final PathName path;
  private final int pathDepth;

  /** The first directory numbers by depth, valid through {@link #ancestorDepth}. */
  private final int[] directories;

  private int ancestor;
  private int ancestorDepth;
  private @Nullable InodeAttributes ancestorAttributes;
  private byte[] ancestorExtension = EditBuilder.NO_EXTENSION;
  private boolean hasQuota;
  private int inheritedPolicy;
  private boolean isSuperuser;
  private boolean hasFileAsAncestor;
  private @Nullable RemoteError traversalError;
  private long preparedVersion;

  /** Whether the path leads into a {@code .snapshot} although the call may not read there. */
  private boolean isSnapshotRefused;

  private boolean isSnapshotList;

  // What prepareParent found, so that the sequencer loads neither the path nor the caller. Cleared
  // when the path is resolved again.
  private byte @Nullable [] validLastName;
  private boolean isParentWritable;
  private boolean isRemovalUnrestricted;

  public PathLookup(Caller caller, PathName path) {
    this.caller = caller;
    this.path = path;
    pathDepth = path.getDepth();
    directories = new int[Math.clamp(pathDepth, 1, MAX_STORED_DIRECTORIES)];
  }

  public PathLookup(Caller caller, ByteString path) throws RemoteError {
    this(caller, PathName.parse(path));
  }

  /** Returns a lookup that continues from this one's ancestor if the paths have the same parent. */
  public PathLookup createRelatedLookup(PathName otherPath) {
    var other = new PathLookup(caller, otherPath);
    if (path.hasSameParent(otherPath)) {
      System.arraycopy(directories, 0, other.directories, 0, directories.length);
      other.ancestor = ancestor;
      other.ancestorDepth = ancestorDepth;
      other.ancestorAttributes = ancestorAttributes;
      other.ancestorExtension = ancestorExtension;
      other.hasQuota = hasQuota;
      other.inheritedPolicy = inheritedPolicy;
      other.isSuperuser = isSuperuser;
      other.traversalError = traversalError;
      other.preparedVersion = preparedVersion;
    }
    return other;
  }

  /** Like {@link #prepareParent}. Returns the inode in the committed view, or null. */
  public @Nullable Inode prepareLookup(CallContext context) {
    prepareParent(context);
    Inode inode = resolveLastName(context.getView(), context.inode);
    return traversalError == null ? inode : null;
  }

  /**
   * Resolves all but the last name in the committed view, and does the checks that need no more.
   */
  public void prepareParent(CallContext context) {
    startAtRoot(context, context.inode);
    resolveAncestor(context.getView(), context.inode);
    preparedVersion = context.getView().getVersion();
    if (hasParent() && path.isCreatable()) {
      validLastName = path.getName(pathDepth);
      isParentWritable = hasAccess(getAncestorAttributes(), ancestorExtension, Permissions.WRITE);
      isRemovalUnrestricted = !Permissions.restrictsRemoval(caller, getAncestorAttributes());
    }
  }

  /**
   * Adds the first directory that {@link #resolvePath} will search after {@link #prepareLookup}.
   */
  public void addPrefetchHint(NamespacePrefetcher prefetcher) {
    if (validLastName != null) {
      prefetcher.addEntry(getAncestor(), validLastName, 0, validLastName.length);
    } else if (preparedVersion != 0 && pathDepth > 0) {
      prefetcher.addDirectory(getAncestor());
    }
  }

  /** Loads the inode into {@code result}, or returns null. Defers {@link #checkTraversal}. */
  public @Nullable Inode resolvePath(CallContext context, Inode result) {
    NamespaceView view = context.getView();
    if (pathDepth == 0 || !isPreparedPrefixValid(view)) {
      startAtRoot(context, result);
    }
    resolveAncestor(view, result);
    Inode inode = resolveLastName(view, result);
    isSnapshotRefused = false;
    if (inode == null && isSnapshotListNext(view)) {
      inode = resolveSnapshotPath(context, result);
    }
    isSnapshotList = inode != null && SnapshotView.isSnapshotList(context.getView(), inode);
    return inode;
  }

  /** Requires that the name after the ancestor is missing. */
  private boolean isSnapshotListNext(NamespaceView view) {
    return validLastName == null
        && path.isSnapshotName(ancestorDepth + 1)
        && HistoryReader.findSnapshots(view, ancestor) != null;
  }

  private @Nullable Inode resolveSnapshotPath(CallContext context, Inode result) {
    if (!context.mayReadSnapshots()) {
      isSnapshotRefused = true;
      return null;
    }
    context.enterSnapshotView(/* listsSnapshots= */ false);
    resolveAncestor(context.getView(), result);
    return resolveLastName(context.getView(), result);
  }

  private void startAtRoot(CallContext context, Inode scratch) {
    isSuperuser = context.isSuperuser(caller);
    traversalError = null;
    hasQuota = false;
    inheritedPolicy = InodeExtension.NO_POLICY;
    hasFileAsAncestor = false;
    preparedVersion = 0;
    validLastName = null;
    isParentWritable = false;
    isRemovalUnrestricted = false;
    if (pathDepth == 0) {
      return;
    }
    context.getView().readDirectory(NamespaceView.ROOT_DIRECTORY, scratch);
    enterDirectory(0, scratch);
    PathHint hint = context.getPathHint();
    if (hint != null) {
      enterHintedPrefix(context.getView(), hint, scratch);
    }
  }

  private void enterHintedPrefix(NamespaceView view, PathHint hint, Inode scratch) {
    int prefixDepth = hint.copyPrefix(view, path.getBytes(), directories);
    for (int depth = 1; depth <= prefixDepth; depth++) {
      if (hint.isRestricted(depth)) {
        view.readDirectory(directories[depth], scratch);
        enterDirectory(depth, scratch);
      } else {
        // Only reads have hints, and they need no attributes of an unrestricted parent.
        setAncestor(depth, directories[depth]);
        ancestorAttributes = null;
      }
    }
  }

  private void resolveAncestor(NamespaceView view, Inode scratch) {
    if (ancestorDepth >= pathDepth - 1) {
      return;
    }
    hasFileAsAncestor = false;
    skipUnrestrictedDirectories(view, scratch);
    while (!hasParent()) {
      boolean exists = lookUpName(view, ancestorDepth + 1, scratch);
      if (!exists || !scratch.isDirectory()) {
        hasFileAsAncestor = exists;
        loadSkippedAncestor(view, scratch);
        return;
      }
      enterDirectory(ancestorDepth + 1, scratch);
    }
  }

  private @Nullable Inode resolveLastName(NamespaceView view, Inode result) {
    if (validLastName != null) {
      return view.lookup(getAncestor(), validLastName, result) ? result : null;
    }
    if (pathDepth == 0) {
      view.readDirectory(NamespaceView.ROOT_DIRECTORY, result);
      return result;
    }
    return hasParent() && lookUpName(view, pathDepth, result) ? result : null;
  }

  private boolean lookUpName(NamespaceView view, int depth, Inode result) {
    return view.lookup(
        getAncestor(),
        path.getBytes(),
        path.getNameOffset(depth),
        path.getNameLength(depth),
        result);
  }

  /** Advances toward the parent's parent, and loads only the directories that need a check. */
  private void skipUnrestrictedDirectories(NamespaceView view, Inode scratch) {
    for (int depth = ancestorDepth + 1; depth < pathDepth - 1; depth++) {
      int child =
          view.traverseChild(
              getAncestor(),
              path.getBytes(),
              path.getNameOffset(depth),
              path.getNameLength(depth),
              scratch);
      if (child > NamespaceView.NO_DIRECTORY) {
        setAncestor(depth, child);
        ancestorAttributes = null;
      } else if (child == NamespaceView.CHILD_LOADED && scratch.isDirectory()) {
        enterDirectory(depth, scratch);
      } else {
        return;
      }
    }
  }

  /** Loads the ancestor if the path ends early, below a directory that was skipped. */
  private void loadSkippedAncestor(NamespaceView view, Inode scratch) {
    if (ancestorAttributes == null) {
      view.readDirectory(getAncestor(), scratch);
      enterDirectory(ancestorDepth, scratch);
    }
  }

  private boolean isPreparedPrefixValid(NamespaceView view) {
    boolean valid = preparedVersion != 0;
    int depth = ancestorDepth;
    for (int directory = ancestor; valid && depth >= directories.length; depth--) {
      valid = view.isDirectoryUnchanged(directory, preparedVersion);
      directory = view.getParent(directory);
    }
    for (; valid && depth >= 0; depth--) {
      valid = view.isDirectoryUnchanged(directories[depth], preparedVersion);
    }
    return valid;
  }

  private void setAncestor(int depth, int directory) {
    if (depth < directories.length) {
      directories[depth] = directory;
    }
    ancestor = directory;
    ancestorDepth = depth;
  }

  private void enterDirectory(int depth, Inode directory) {
    InodeAttributes attributes = directory.getAttributes();
    setAncestor(depth, directory.getDirectory());
    ancestorAttributes = attributes;
    ancestorExtension = directory.getExtension();
    hasQuota |= InodeExtension.hasFlag(ancestorExtension, InodeExtension.HAS_QUOTA);
    inheritedPolicy = InodeExtension.resolvePolicy(ancestorExtension, inheritedPolicy);
    if (traversalError == null && !hasAccess(attributes, ancestorExtension, Permissions.EXECUTE)) {
      traversalError = createAncestorError(Permissions.EXECUTE);
    }
  }

  /** Requires every existing inode above the last name to be a directory with execute access. */
  public void checkTraversal() throws RemoteError {
    checkTraversal(ErrorType.ACCESS_CONTROL);
  }

  private void checkTraversal(ErrorType notDirectoryType) throws RemoteError {
    if (traversalError != null) {
      throw traversalError;
    }
    if (hasFileAsAncestor) {
      throw new RemoteError(
          notDirectoryType, path.formatPrefix(ancestorDepth + 1) + " (is not a directory)");
    }
    if (isSnapshotRefused) {
      throw new RemoteError(
          ErrorType.SNAPSHOT_ACCESS_CONTROL,
          "Modification on a read-only snapshot is disallowed: " + path);
    }
  }

  /** Returns the inode, in {@link CallContext#inode}, or null if it does not exist. */
  public @Nullable Inode findInode(CallContext context) throws RemoteError {
    Inode inode = resolvePath(context, context.inode);
    checkTraversal();
    return inode;
  }

  /** Like {@link #findInode}, with {@code ParentNotDirectoryException} for a path below a file. */
  public @Nullable Inode findInodeBelowDirectory(CallContext context) throws RemoteError {
    Inode inode = resolvePath(context, context.inode);
    checkTraversal(ErrorType.PARENT_NOT_DIRECTORY);
    return inode;
  }

  /** Like {@link #findInode}, with the errors of a path that is about to be created. */
  public @Nullable Inode findDestination(CallContext context, Inode result) throws RemoteError {
    if (validLastName == null) {
      path.checkSyntax();
    }
    Inode inode = resolvePath(context, result);
    checkTraversal(ErrorType.PARENT_NOT_DIRECTORY);
    return inode;
  }

  /** Returns an existing inode on which the caller has {@code access}, which may be 0. */
  public Inode getInode(CallContext context, int access) throws RemoteError {
    Inode inode = requireInode(findInode(context));
    checkAccess(inode, access);
    return inode;
  }

  /**
   * Returns an inode that the caller owns and whose mode, ownership or ACL the edit will change.
   */
  public Inode beginPermissionChange(CallContext context, AccessChangeLog accessChanges)
      throws RemoteError {
    Inode inode = requireInode(findInode(context));
    checkOwner(inode);
    accessChanges.recordPermissionChange(context.getView(), inode);
    return inode;
  }

  /** Records that the ancestor gets a child with the next name of the path. */
  public void recordInsertion(NamespaceView view, AccessChangeLog accessChanges) {
    if ((getAncestorAttributes().getPermission() & Permissions.STICKY_BIT) != 0) {
      accessChanges.recordStickyInsertion(view, getAncestor(), path.getName(ancestorDepth + 1));
    } else {
      accessChanges.recordInsertion(view, getAncestor());
    }
  }

  /** Returns whether the path names the {@code .snapshot} of a snapshottable directory. */
  public boolean isSnapshotList() {
    return isSnapshotList;
  }

  /** As in HDFS, a {@code .snapshot} is no inode: it has only a status and a listing. */
  public Inode requireInode(@Nullable Inode inode) throws RemoteError {
    if (inode == null || isSnapshotList) {
      throw new RemoteError(ErrorType.FILE_NOT_FOUND, "File does not exist: " + path);
    }
    return inode;
  }

  public Inode requireFile(@Nullable Inode inode) throws RemoteError {
    Inode file = requireInode(inode);
    if (file.isDirectory()) {
      throw new RemoteError(ErrorType.FILE_NOT_FOUND, "Path is not a file: " + path);
    }
    return file;
  }

  public Inode requireDirectory(@Nullable Inode inode) throws RemoteError {
    Inode directory = requireInode(inode);
    if (!directory.isDirectory()) {
      throw new RemoteError(ErrorType.PATH_IS_NOT_DIRECTORY, path + " is not a directory");
    }
    return directory;
  }

  public void requireParent() throws RemoteError {
    if (!hasParent()) {
      throw new RemoteError(
          ErrorType.FILE_NOT_FOUND,
          "Parent directory does not exist: " + path.formatPrefix(pathDepth - 1));
    }
  }

  public void checkAccess(Inode inode, int access) throws RemoteError {
    if (!hasAccess(inode, access)) {
      throw Permissions.createAccessError(
          caller, access, path.toString(), inode.getAttributes(), inode.isDirectory());
    }
  }

  public void checkOwner(Inode inode) throws RemoteError {
    if (!isSuperuser && !Permissions.isOwner(caller, inode.getAttributes())) {
      throw Permissions.createError(caller, "is not the owner of inode=" + path);
    }
  }

  /** Checks the permission to add a name below the ancestor. */
  public void checkInsertion() throws RemoteError {
    if (!isParentWritable
        && pathDepth > 0
        && !hasAccess(getAncestorAttributes(), ancestorExtension, Permissions.WRITE)) {
      throw createAncestorError(Permissions.WRITE);
    }
  }

  /** Checks the permission to remove the last name, whose inode is null if it does not exist. */
  public void checkRemoval(@Nullable Inode inode) throws RemoteError {
    if (isSuperuser || !hasParent()) {
      return;
    }
    if (inode != null
        && !isRemovalUnrestricted
        && Permissions.restrictsRemoval(caller, getAncestorAttributes())
        && !Permissions.isOwner(caller, inode.getAttributes())) {
      throw Permissions.createStickyBitError(caller, path.toString());
    }
    checkInsertion();
  }

  public boolean hasAccess(Inode inode, int access) {
    return hasAccess(inode.getAttributes(), inode.getExtension(), access);
  }

  private boolean hasAccess(InodeAttributes attributes, byte[] extension, int access) {
    return isSuperuser || Permissions.grantsAccess(caller, attributes, extension, access);
  }

  private RemoteError createAncestorError(int access) {
    return Permissions.createAccessError(
        caller, access, path.formatPrefix(ancestorDepth), getAncestorAttributes(), true);
  }

  public Caller getCaller() {
    return caller;
  }

  public boolean isSuperuser() {
    return isSuperuser;
  }

  public PathName getPath() {
    return path;
  }

  public int getDepth() {
    return pathDepth;
  }

  /** The caller must not modify the array. */
  public byte[] getLastName() {
    return validLastName != null ? validLastName : path.getName(pathDepth);
  }

  /** Returns true only if the parent exists and {@link PathName#isCreatable} holds. */
  public boolean hasValidLastName() {
    return validLastName != null;
  }

  /** Returns whether the ancestor is the parent. False for the root. */
  public boolean hasParent() {
    return ancestorDepth == pathDepth - 1;
  }

  public boolean hasFileAsAncestor() {
    return hasFileAsAncestor;
  }

  /** Returns whether the ancestor or a directory above it has a quota. */
  boolean hasQuota() {
    return hasQuota;
  }

  /** Returns the nearest erasure coding policy at or above the ancestor. */
  public int getInheritedPolicy() {
    return inheritedPolicy;
  }

  public int getAncestor() {
    return ancestor;
  }

  public int getAncestorDepth() {
    return ancestorDepth;
  }

  public InodeAttributes getAncestorAttributes() {
    return requireNonNull(ancestorAttributes);
  }

  public byte[] getAncestorExtension() {
    return ancestorExtension;
  }
}
