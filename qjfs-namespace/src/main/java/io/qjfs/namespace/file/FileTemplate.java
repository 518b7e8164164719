package io.qjfs.namespace.file;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.namespace.attribute.Permissions;
import io.qjfs.protocol.wire.ProtoWriter;
import io.qjfs.store.inode.InodeAttributes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded fields that many new files share. Immutable.
 *
 * @param outcomeSuffix the outcome of {@link CreateChange} after the time
 */
record FileTemplate(Key key, InodeAttributes attributes, byte[] outcomeSuffix) {
  record Key(String owner, String group, int wirePermission, int replication, long blockSize) {}

  private static final ThreadLocal<Cache> CACHES = ThreadLocal.withInitial(Cache::new);

  static FileTemplate getTemplate(Key key) {
    return CACHES.get().getTemplate(key);
  }

  /**
   * A direct-mapped cache. A reused template is also likely to be in the sequencer's CPU cache. Not
   * thread-safe.
   */
  private static final class Cache {
    private static final int SLOT_COUNT = 1024;

    private final @Nullable FileTemplate[] templates = new FileTemplate[SLOT_COUNT];

    FileTemplate getTemplate(Key key) {
      int slot = key.hashCode() & (SLOT_COUNT - 1);
      FileTemplate template = templates[slot];
      if (template == null || !template.key.equals(key)) {
        template = encodeTemplate(key);
        templates[slot] = template;
      }
      return template;
    }
  }

  private static FileTemplate encodeTemplate(Key key) {
    var attributes =
        new InodeAttributes(
            key.owner,
            key.group,
            key.wirePermission & Permissions.MODE_MASK,
            key.replication,
            key.blockSize);
    ByteBuf suffix = Unpooled.buffer();
    ProtoWriter.writeVarint(suffix, key.wirePermission);
    ProtoWriter.writeVarint(suffix, key.replication);
    ProtoWriter.writeVarint(suffix, key.blockSize);
    for (byte[] name : List.of(attributes.getOwnerBytes(), attributes.getGroupBytes())) {
      ProtoWriter.writeVarint(suffix, name.length);
      suffix.writeBytes(name);
    }
    return new FileTemplate(key, attributes, ByteBufUtil.getBytes(suffix));
  }
}
