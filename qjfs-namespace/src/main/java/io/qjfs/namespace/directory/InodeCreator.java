package io.qjfs.namespace.directory;

import io.qjfs.namespace.access.PathLookup;
import io.qjfs.namespace.access.Quotas;
import io.qjfs.namespace.attribute.Acl;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.namespace.call.AccessChangeLog;
import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.request.PathName;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.Inode;
import io.qjfs.store.inode.InodeAttributes;

/** Adds the missing inodes of a resolved path, each with what it inherits from its parent. */
public final class InodeCreator {
  /** The owner needs these bits on an implicitly created parent to reach its child. */
  private static final int OWNER_WRITE_EXECUTE = 0300;

  /**
   * The permission that a client requests.
   *
   * @param masked after the client's umask
   * @param unmasked before the umask; applies instead below a default ACL
   */
  public record RequestedMode(int masked, int unmasked) {
    public RequestedMode {
      masked &= Permissions.MODE_MASK;
      unmasked &= Permissions.MODE_MASK;
    }
  }

  /** The mode and the encoded ACL of a new inode. */
  public record Inheritance(int mode, byte[] extension) {}

  private final int maxDirectoryEntries;
  private final AccessChangeLog accessChanges;

  public InodeCreator(int maxDirectoryEntries, AccessChangeLog accessChanges) {
    this.maxDirectoryEntries = maxDirectoryEntries;
    this.accessChanges = accessChanges;
  }

  public static int getImplicitParentMode(int mode) {
    return (mode & 0777) | OWNER_WRITE_EXECUTE;
  }

  /** New directories copy the ancestor's default ACL, so it applies at every missing depth. */
  public static Inheritance computeInheritance(
      PathLookup lookup, RequestedMode mode, boolean isDirectory) {
    byte[] parentExtension = lookup.getAncestorExtension();
    if (!InodeExtension.hasFlag(parentExtension, InodeExtension.HAS_DEFAULT_ACL)) {
      return new Inheritance(mode.masked(), EditBuilder.NO_EXTENSION);
    }
    Acl parentAcl =
        new Acl(
            lookup.getAncestorAttributes().getPermission(),
            InodeExtension.decodeAclEntries(parentExtension));
    Acl acl = parentAcl.createChildAcl(mode.unmasked(), isDirectory);
    return new Inheritance(
        acl.mode(), InodeExtension.EMPTY.withAclEntries(acl.entries()).toBytes());
  }

  /** Checks the limits and quotas for creating every name below the ancestor. */
  public void checkNewNames(CallContext context, PathLookup lookup) throws RemoteError {
    int firstDepth = lookup.getAncestorDepth() + 1;
    for (int depth = firstDepth; depth <= lookup.getDepth(); depth++) {
      try {
        checkNameLength(lookup, depth);
        if (depth == firstDepth) {
          checkEntryCount(context, lookup);
        }
        checkNotReserved(lookup, depth);
      } catch (RemoteError error) {
        // HDFS adds one name at a time, so the quota error of an earlier name takes precedence.
        Quotas.checkGrowth(context, lookup, depth - firstDepth, 0);
        throw error;
      }
    }
    Quotas.checkGrowth(context, lookup, lookup.getDepth() - lookup.getAncestorDepth(), 0);
  }

  static void checkNameLength(PathLookup lookup, int depth) throws RemoteError {
    PathName path = lookup.getPath();
    if (!lookup.hasValidLastName() && path.getNameLength(depth) > PathName.MAX_NAME_BYTES) {
      throw new RemoteError(
          ErrorType.NAME_TOO_LONG,
          "The last component of %s is too long: length=%d, limit=%d"
              .formatted(
                  path.formatPrefix(depth), path.getNameLength(depth), PathName.MAX_NAME_BYTES));
    }
  }

  static void checkNotReserved(PathLookup lookup, int depth) throws RemoteError {
    PathName path = lookup.getPath();
    if (!lookup.hasValidLastName() && path.isSnapshotName(depth)) {
      throw new RemoteError(
          ErrorType.HADOOP_ILLEGAL_ARGUMENT, "The name .snapshot is reserved: " + path);
    }
  }

  void checkEntryCount(CallContext context, PathLookup lookup) throws RemoteError {
    if (context.getView().getChildCount(lookup.getAncestor()) >= maxDirectoryEntries) {
      throw new RemoteError(
          ErrorType.DIRECTORY_FULL,
          "Directory %s has the maximum number of entries: limit=%d"
              .formatted(
                  lookup.getPath().formatPrefix(lookup.getAncestorDepth()), maxDirectoryEntries));
    }
  }

  /** Returns the ID of the new inode at {@code depth}. */
  public static long getNewInodeId(CallContext context, PathLookup lookup, int depth) {
    return context.getView().getLastInodeId() + depth - lookup.getAncestorDepth();
  }

  /** Adds the missing directories above the last name and returns the parent's number. */
  public int addParents(
      CallContext context,
      PathLookup lookup,
      RequestedMode mode,
      long timeMillis,
      EditBuilder edit) {
    lookup.recordInsertion(context.getView(), accessChanges);
    int parent = lookup.getAncestor();
    for (int depth = lookup.getAncestorDepth() + 1; depth < lookup.getDepth(); depth++) {
      parent = addDirectory(context, lookup, parent, depth, mode, timeMillis, edit);
    }
    return parent;
  }

  int addDirectory(
      CallContext context,
      PathLookup lookup,
      int parent,
      int depth,
      RequestedMode mode,
      long timeMillis,
      EditBuilder edit) {
    Inheritance inheritance = computeInheritance(lookup, mode, true);
    String group = lookup.getAncestorAttributes().getGroup();
    int directory =
        edit.addDirectory(
            parent,
            lookup.getPath().getName(depth),
            getNewInodeId(context, lookup, depth),
            new InodeAttributes(lookup.getCaller().user(), group, inheritance.mode(), 0, 0),
            timeMillis,
            inheritance.extension());
    accessChanges.recordDirectory(context.getView(), directory);
    return directory;
  }

  /** Gives an existing inode the last name of {@code target}, whose parent exists. */
  void moveInode(
      CallContext context, Inode inode, PathLookup target, long timeMillis, EditBuilder edit) {
    target.recordInsertion(context.getView(), accessChanges);
    accessChanges.recordSubtree(context.getView(), inode);
    edit.move(inode, target.getAncestor(), target.getLastName(), timeMillis);
  }
}
