package io.qjfs.namespace.attribute;

import io.qjfs.namespace.attribute.AclEntry.EntryType;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import java.util.List;

/**
 * The stored form of an ACL. As in POSIX, the mode holds the owner and other entries, and its group
 * bits hold the mask if there is one, otherwise the owning group's entry.
 *
 * @param entries all entries that {@code mode} does not hold, in canonical order
 */
public record Acl(int mode, List<AclEntry> entries) {
  public static final int MAX_ENTRIES_PER_SCOPE = 32;

  /** Returns whether the access ACL has more than the three entries of the mode. */
  boolean hasAccessEntries() {
    return !entries.isEmpty() && !entries.getFirst().isDefault();
  }

  public boolean hasDefaultEntries() {
    return !entries.isEmpty() && entries.getLast().isDefault();
  }

  /** Evaluates an ACL that {@link #hasAccessEntries} for a caller who is not the owner. */
  boolean grantsAccess(Caller caller, String owningGroup, int access) {
    boolean groupMatched = false;
    for (AclEntry entry : entries) {
      if (entry.isDefault()) {
        break;
      }
      boolean granted = (entry.access() & (mode >> 3) & access) == access;
      String name = entry.isNamed() ? entry.name() : owningGroup;
      if (entry.type() == EntryType.USER) {
        if (name.equals(caller.user())) {
          return granted;
        }
      } else if (caller.groups().contains(name)) {
        if (granted) {
          return true;
        }
        groupMatched = true;
      } else if (!granted && caller.isMembershipUnknown(name)) {
        groupMatched = true;
      }
    }
    return !groupMatched && (mode & access) == access;
  }

  /** Returns true only if {@link #grantsAccess} does for every owning group. */
  public boolean grantsAccessByName(Caller caller, int access) {
    return new Acl(mode & ~07, entries.stream().filter(AclEntry::isNamed).toList())
        .grantsAccess(caller, "", access);
  }

  /** Returns the ACL of a new child of a directory that {@link #hasDefaultEntries}. */
  public Acl createChildAcl(int requestedMode, boolean isDirectory) {
    AclEditor child = new AclEditor(new Acl(requestedMode, List.of()));
    for (AclEntry entry : entries) {
      if (entry.isDefault()) {
        child.putEntry(new AclEntry(false, entry.type(), entry.name(), entry.access()));
        if (isDirectory) {
          child.putEntry(entry);
        }
      }
    }
    Acl inherited = child.toAcl();
    return new Acl(inherited.mode() & requestedMode, inherited.entries());
  }

  /** Adds or replaces the given entries, like {@code setfacl -m}. */
  public Acl mergeEntries(List<AclEntry> specification) throws RemoteError {
    AclEditor editor = new AclEditor(this);
    editor.putEntries(specification);
    return editor.completeAcl(specification);
  }

  /** Replaces each scope (access, default) that has a given entry, like {@code setfacl --set}. */
  public Acl replaceEntries(List<AclEntry> specification) throws RemoteError {
    if (specification.isEmpty()) {
      return removeAllEntries();
    }
    AclEditor editor = new AclEditor(this);
    specification.stream().map(AclEntry::isDefault).distinct().forEach(editor::clearScope);
    editor.putEntries(specification);
    return editor.completeAcl(specification);
  }

  /** Removes the given entries, like {@code setfacl -x}. */
  public Acl removeEntries(List<AclEntry> specification) throws RemoteError {
    AclEditor editor = new AclEditor(this);
    return editor.completeAcl(editor.removeEntries(specification));
  }

  public Acl removeDefaultEntries() {
    return new Acl(mode, entries.stream().filter(entry -> !entry.isDefault()).toList());
  }

  /** Keeps only the owner, owning group and other entries, like {@code setfacl -b}. */
  public Acl removeAllEntries() {
    int groupAccess = new AclEditor(this).getAccess(EntryType.GROUP);
    return new Acl((mode & ~0070) | (groupAccess << 3), List.of());
  }
}
