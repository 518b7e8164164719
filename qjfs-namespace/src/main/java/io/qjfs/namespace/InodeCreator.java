package io.qjfs.namespace;

import io.qjfs.namespace.attribute.Acl;
import io.qjfs.namespace.attribute.InodeExtension;
import io.qjfs.protocol.ErrorType;
import io.qjfs.protocol.RemoteError;
import io.qjfs.store.EditBuilder;
import io.qjfs.store.InodeAttributes;

/** Adds the missing inodes of a resolved path, each with what it inherits from its parent. */
final class InodeCreator {

  /** The owner needs these bits on an implicitly created parent to reach its child. */
  private static final int OWNER_WRITE_EXECUTE = 0300;

  /**
   * The permission that a client requests.
   *
   * @param masked after the client's umask
   * @param unmasked before the umask; applies instead below a default ACL
   */
  record RequestedMode(int masked, int unmasked) {
    RequestedMode {
      masked &= Permissions.MODE_MASK;
      unmasked &= Permissions.MODE_MASK;
    }
  }

  /** The mode and the encoded ACL of a new inode. */
  record Inheritance(int mode, byte[] extension) {}

  private InodeCreator() {}

  static int getImplicitParentMode(int mode) {
    return (mode & 0777) | OWNER_WRITE_EXECUTE;
  }

  /** New directories copy the ancestor's default ACL, so it applies at every missing depth. */
  static Inheritance computeInheritance(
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
  static void checkNewNames(CallContext context, PathLookup lookup) throws RemoteError {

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

  static void checkEntryCount(CallContext context, PathLookup lookup) throws RemoteError {
    int limit = context.options.maxDirectoryEntries();
    if (context.getView().getChildCount(lookup.getAncestor()) >= limit) {
      throw new RemoteError(
          ErrorType.DIRECTORY_FULL,
          "Directory %s has the maximum number of entries: limit=%d"
              .formatted(lookup.getPath().formatPrefix(lookup.getAncestorDepth()), limit));
    }
  }

  /** Returns the ID of the new inode at {@code depth}. */
  static long getNewInodeId(CallContext context, PathLookup lookup, int depth) {
    return context.getView().getLastInodeId() + depth - lookup.getAncestorDepth();
  }

  /** Adds the missing directories above the last name and returns the parent's number. */
  static int addParents(
      CallContext context,
      PathLookup lookup,
      RequestedMode mode,
      long timeMillis,
      EditBuilder edit) {
    context.accessChanges.recordInsertion(context.getView(), lookup);
    int parent = lookup.getAncestor();
    for (int depth = lookup.getAncestorDepth() + 1; depth < lookup.getDepth(); depth++) {
      parent = addDirectory(context, lookup, parent, depth, mode, timeMillis, edit);
    }
    return parent;
  }

  static int addDirectory(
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
    context.accessChanges.recordDirectory(context.getView(), directory);
    return directory;
  }
}
