package io.qjfs.namespace.attribute;

import java.util.Comparator;
import org.apache.hadoop.hdfs.protocol.proto.AclProtos.AclEntryProto;

/**
 * One POSIX ACL entry.
 *
 * @param name the user or group; empty for the owner, owning group, mask and other entries
 * @param access read (4), write (2) and execute (1) bits
 */
public record AclEntry(boolean isDefault, EntryType type, String name, int access) {
  /** The ordinals equal the wire numbers and define the canonical order. */
  public enum EntryType {
    USER,
    GROUP,
    MASK,
    OTHER
  }

  /**
   * Canonical order. It ignores {@code access}, so it also defines which entries are duplicates.
   */
  static final Comparator<AclEntry> KEY_ORDER =
      Comparator.comparing(AclEntry::isDefault)
          .thenComparing(AclEntry::type)
          .thenComparing(AclEntry::name);

  public static AclEntry fromMessage(AclEntryProto message) {
    return new AclEntry(
        message.getScope() == AclEntryProto.AclEntryScopeProto.DEFAULT,
        EntryType.values()[message.getType().getNumber()],
        message.getName(),
        message.getPermissions().getNumber());
  }

  public AclEntryProto toMessage() {
    var message =
        AclEntryProto.newBuilder()
            .setScope(AclEntryProto.AclEntryScopeProto.forNumber(isDefault ? 1 : 0))
            .setType(AclEntryProto.AclEntryTypeProto.forNumber(type.ordinal()))
            .setPermissions(AclEntryProto.FsActionProto.forNumber(access));
    if (isNamed()) {
      message.setName(name);
    }
    return message.build();
  }

  boolean isNamed() {
    return !name.isEmpty();
  }
}
