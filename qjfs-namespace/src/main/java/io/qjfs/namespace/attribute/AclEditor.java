package io.qjfs.namespace.attribute;

import static java.util.Objects.requireNonNull;

import io.qjfs.namespace.attribute.AclEntry.EntryType;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A mutable ACL in which the entries of the mode are explicit. */
final class AclEditor {
  private static final List<EntryType> REQUIRED_TYPES =
      List.of(EntryType.USER, EntryType.GROUP, EntryType.OTHER);

  private final TreeMap<AclEntry, AclEntry> entries = new TreeMap<>(AclEntry.KEY_ORDER);
  private final int specialModeBits;

  AclEditor(Acl acl) {
    int mode = acl.mode();
    specialModeBits = mode & ~0777;
    acl.entries().forEach(this::putEntry);
    putEntry(new AclEntry(false, EntryType.USER, "", (mode >> 6) & 7));
    putEntry(
        new AclEntry(
            false, acl.hasAccessEntries() ? EntryType.MASK : EntryType.GROUP, "", (mode >> 3) & 7));
    putEntry(new AclEntry(false, EntryType.OTHER, "", mode & 7));
  }

  void putEntry(AclEntry entry) {
    entries.put(entry, entry);
  }

  void putEntries(List<AclEntry> specification) throws RemoteError {
    Set<AclEntry> keys = new TreeSet<>(AclEntry.KEY_ORDER);
    for (AclEntry entry : specification) {
      if (!keys.add(entry)) {
        throw createError("duplicate entry for type=" + entry.type() + ", name=" + entry.name());
      }
      if (entry.isNamed() && (entry.type() == EntryType.MASK || entry.type() == EntryType.OTHER)) {
        throw createError("an entry of type=" + entry.type() + " must not have a name");
      }
      putEntry(entry);
    }
  }

  /** Returns the entries that were present. */
  List<AclEntry> removeEntries(List<AclEntry> specification) {
    List<AclEntry> present = specification.stream().filter(entries::containsKey).toList();
    present.forEach(entries::remove);
    return present;
  }

  void clearScope(boolean isDefault) {
    entries.values().removeIf(entry -> entry.isDefault() == isDefault);
  }

  /** Adds the implied entries to each scope that has a changed entry, and validates the result. */
  Acl completeAcl(List<AclEntry> changedEntries) throws RemoteError {
    for (boolean isDefault : new boolean[] {false, true}) {
      List<EntryType> changedTypes =
          changedEntries.stream()
              .filter(entry -> entry.isDefault() == isDefault)
              .map(AclEntry::type)
              .toList();
      if (changedTypes.isEmpty()) {
        continue;
      }
      if (isDefault && getScope(true).stream().allMatch(entry -> entry.type() == EntryType.MASK)) {
        // A mask alone does not make a default ACL.
        clearScope(true);
        continue;
      }
      completeRequiredEntries(isDefault);
      updateMask(isDefault, changedTypes.contains(EntryType.MASK));
      int entryCount = getScope(isDefault).size();
      if (entryCount > Acl.MAX_ENTRIES_PER_SCOPE) {
        throw createError(
            "entryCount=" + entryCount + " exceeds the maximum of " + Acl.MAX_ENTRIES_PER_SCOPE);
      }
    }
    return toAcl();
  }

  private void completeRequiredEntries(boolean isDefault) throws RemoteError {
    for (EntryType type : REQUIRED_TYPES) {
      if (findUnnamedEntry(isDefault, type) == null) {
        if (!isDefault) {
          throw createError("the user, group and other entries are required");
        }
        putEntry(new AclEntry(true, type, "", getAccess(type)));
      }
    }
  }

  /** Sets the mask to the union of the entries that it limits, unless the caller specified it. */
  private void updateMask(boolean isDefault, boolean maskSpecified) throws RemoteError {
    boolean hasMask = findUnnamedEntry(isDefault, EntryType.MASK) != null;
    boolean hasNamedEntry = false;
    int union = 0;
    for (AclEntry entry : getScope(isDefault)) {
      hasNamedEntry |= entry.isNamed();
      if (entry.isNamed() || entry.type() == EntryType.GROUP) {
        union |= entry.access();
      }
    }
    if (maskSpecified && hasNamedEntry && !hasMask) {
      throw createError("named entries require a mask");
    }
    if (!maskSpecified && (hasNamedEntry || hasMask)) {
      putEntry(new AclEntry(isDefault, EntryType.MASK, "", union));
    }
  }

  Acl toAcl() {
    EntryType groupClass =
        findUnnamedEntry(false, EntryType.MASK) != null ? EntryType.MASK : EntryType.GROUP;
    int mode =
        specialModeBits
            | (getAccess(EntryType.USER) << 6)
            | (getAccess(groupClass) << 3)
            | getAccess(EntryType.OTHER);
    List<EntryType> modeTypes = List.of(EntryType.USER, groupClass, EntryType.OTHER);
    return new Acl(
        mode,
        entries.values().stream()
            .filter(
                entry -> entry.isDefault() || entry.isNamed() || !modeTypes.contains(entry.type()))
            .toList());
  }

  /** Returns the bits of an unnamed entry of the access scope. */
  int getAccess(EntryType type) {
    return requireNonNull(findUnnamedEntry(false, type)).access();
  }

  private @Nullable AclEntry findUnnamedEntry(boolean isDefault, EntryType type) {
    return entries.get(new AclEntry(isDefault, type, "", 0));
  }

  private List<AclEntry> getScope(boolean isDefault) {
    return entries.values().stream().filter(entry -> entry.isDefault() == isDefault).toList();
  }

  private static RemoteError createError(String reason) {
    return new RemoteError(ErrorType.ACL, "Invalid ACL: " + reason);
  }
}
