package io.qjfs.namespace.attribute;

import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.InodeAttributes;
import java.util.List;

/** Evaluates the mode and the ACL of one inode. Callers exempt the superuser. */
public final class Permissions {
  public static final int EXECUTE = 1;
  public static final int WRITE = 2;
  public static final int READ = 4;
  public static final int ALL = READ | WRITE | EXECUTE;
  public static final int STICKY_BIT = 01000;

  /** HDFS has no set-user-ID or set-group-ID bit. */
  public static final int MODE_MASK = 01777;

  private static final List<String> ACCESS_NAMES =
      List.of(
          "NONE", "EXECUTE", "WRITE", "WRITE_EXECUTE", "READ", "READ_EXECUTE", "READ_WRITE", "ALL");

  private Permissions() {}

  public static boolean grantsAccess(
      Caller caller, InodeAttributes attributes, byte[] extension, int access) {
    int mode = attributes.getPermission();
    boolean hasAcl = InodeExtension.hasFlag(extension, InodeExtension.HAS_ACCESS_ACL);
    if (!hasAcl && (mode & (mode >> 3) & (mode >> 6) & access) == access) {
      // Every class has the access, so the owner and group strings need not be loaded.
      return true;
    }
    if (isOwner(caller, attributes)) {
      return ((mode >> 6) & access) == access;
    }
    return grantsAccessWithoutOwnership(caller, attributes, extension, access);
  }

  /** Returns the result that {@link #grantsAccess} would have if the inode had another owner. */
  public static boolean grantsAccessWithoutOwnership(
      Caller caller, InodeAttributes attributes, byte[] extension, int access) {
    int mode = attributes.getPermission();
    if (InodeExtension.hasFlag(extension, InodeExtension.HAS_ACCESS_ACL)) {
      return new Acl(mode, InodeExtension.decodeAclEntries(extension))
          .grantsAccess(caller, attributes.getGroup(), access);
    }
    boolean isGroupGranted = ((mode >> 3) & access) == access;
    if (caller.groups().contains(attributes.getGroup())) {
      return isGroupGranted;
    }
    return (mode & access) == access
        && (isGroupGranted || !caller.isMembershipUnknown(attributes.getGroup()));
  }

  public static boolean isOwner(Caller caller, InodeAttributes attributes) {
    return caller.user().equals(attributes.getOwner());
  }

  /** Returns whether the sticky bit lets {@code caller} remove only the children that it owns. */
  public static boolean restrictsRemoval(Caller caller, InodeAttributes directory) {
    return (directory.getPermission() & STICKY_BIT) != 0 && !isOwner(caller, directory);
  }

  public static RemoteError createError(Caller caller, String reason) {
    return new RemoteError(
        ErrorType.ACCESS_CONTROL, "Permission denied: user=" + caller.user() + " " + reason);
  }

  /** Uses the message format of HDFS, which scripts parse. */
  public static RemoteError createAccessError(
      Caller caller, int access, String path, InodeAttributes attributes, boolean isDirectory) {
    boolean dependsOnUnknownGroups =
        caller.groups().contains(Caller.UNKNOWN_GROUPS)
            && (attributes.getPermission() & access) == access;
    return new RemoteError(
        ErrorType.ACCESS_CONTROL,
        "Permission denied: user=%s, access=%s, inode=\"%s\":%s:%s:%s%s%s"
            .formatted(
                caller.user(),
                ACCESS_NAMES.get(access),
                path,
                attributes.getOwner(),
                attributes.getGroup(),
                isDirectory ? "d" : "-",
                formatMode(attributes.getPermission()),
                dependsOnUnknownGroups
                    ? " (the name service has not returned the user's groups)"
                    : ""));
  }

  public static RemoteError createStickyBitError(Caller caller, String path) {
    return new RemoteError(
        ErrorType.ACCESS_CONTROL,
        "Permission denied by sticky bit: user=%s owns neither path=\"%s\" nor its parent"
            .formatted(caller.user(), path));
  }

  private static String formatMode(int mode) {
    char[] symbols = "rwxrwxrwx".toCharArray();
    for (int index = 0; index < symbols.length; index++) {
      if ((mode & (0400 >> index)) == 0) {
        symbols[index] = '-';
      }
    }
    if ((mode & STICKY_BIT) != 0) {
      symbols[8] = (mode & EXECUTE) != 0 ? 't' : 'T';
    }
    return new String(symbols);
  }
}
