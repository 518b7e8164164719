package io.qjfs.namespace.attribute;

import static io.qjfs.protocol.wire.ProtoWriter.beginMessage;
import static io.qjfs.protocol.wire.ProtoWriter.endMessage;
import static io.qjfs.protocol.wire.ProtoWriter.writeBytesField;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.ProtoWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.hadoop.hdfs.protocol.proto.XAttrProtos.XAttrProto;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;

/**
 * The optional attributes of an inode, which the store keeps as one byte string.
 *
 * <p>An inode without any has the empty string. Otherwise the format is: version (1 byte), flags (1
 * byte), then protobuf fields 1 (name limit), 2 (space limit), 3 (ACL entry: one byte with scope,
 * type and access, then the name) and 4 (XAttrProto). The flags and the field order let path
 * resolution decode only what it needs. With {@link #HAS_POLICY}, two bytes of policy precede the
 * fields.
 *
 * @param policy the code of a directory's erasure coding policy, or {@link #NO_POLICY}
 */
public record InodeExtension(
    Quota quota, List<AclEntry> aclEntries, List<XAttrProto> xattrs, int policy) {
  public static final int NO_POLICY = 0;

  public static final InodeExtension EMPTY =
      new InodeExtension(Quota.NONE, List.of(), List.of(), NO_POLICY);

  public static final int HAS_QUOTA = 1;
  public static final int HAS_ACCESS_ACL = 2;
  public static final int HAS_DEFAULT_ACL = 4;
  private static final int HAS_POLICY = 8;

  private static final int VERSION = 1;
  private static final int HEADER_SIZE = 2;

  private static final int NAME_LIMIT_FIELD = 1;
  private static final int SPACE_LIMIT_FIELD = 2;
  private static final int ACL_ENTRY_FIELD = 3;
  private static final int XATTR_FIELD = 4;
  private static final List<AclEntry.EntryType> ACL_TYPES = List.of(AclEntry.EntryType.values());

  private static final int ACL_CACHE_SIZE = 1021;
  private static final int MAX_CACHED_BYTES = 512;

  /** Each directory of a path usually has the same inherited ACL. Direct-mapped by content. */
  private static final AtomicReferenceArray<DecodedAcl> ACL_CACHE =
      new AtomicReferenceArray<>(ACL_CACHE_SIZE);

  private record DecodedAcl(byte[] encoded, List<AclEntry> entries) {}

  /** Returns whether the encoded extension has any of {@code flags}. */
  public static boolean hasFlag(byte[] encoded, int flags) {
    return encoded.length > 0 && (encoded[1] & flags) != 0;
  }

  /** Returns the policy in the encoded extension of a directory, else {@code inheritedPolicy}. */
  public static int resolvePolicy(byte[] encoded, int inheritedPolicy) {
    return hasFlag(encoded, HAS_POLICY)
        ? ByteBuffer.wrap(encoded).getChar(HEADER_SIZE)
        : inheritedPolicy;
  }

  public static Quota decodeQuota(byte[] encoded) {
    return decodeFields(encoded, SPACE_LIMIT_FIELD).quota();
  }

  public static List<AclEntry> decodeAclEntries(byte[] encoded) {
    if (encoded.length > MAX_CACHED_BYTES) {
      return decodeFields(encoded, ACL_ENTRY_FIELD).aclEntries();
    }
    int index = Math.floorMod(Arrays.hashCode(encoded), ACL_CACHE_SIZE);
    DecodedAcl cached = ACL_CACHE.get(index);
    if (cached == null || !Arrays.equals(cached.encoded(), encoded)) {
      cached =
          new DecodedAcl(
              encoded.clone(), List.copyOf(decodeFields(encoded, ACL_ENTRY_FIELD).aclEntries()));
      ACL_CACHE.set(index, cached);
    }
    return cached.entries();
  }

  public static InodeExtension fromBytes(byte[] encoded) {
    return decodeFields(encoded, Integer.MAX_VALUE);
  }

  private static InodeExtension decodeFields(byte[] encoded, int lastField) {
    if (encoded.length == 0) {
      return EMPTY;
    }
    if (encoded[0] != VERSION) {
      throw new IllegalStateException("Unsupported inode extension version=" + encoded[0]);
    }
    long nameLimit = Quota.UNLIMITED;
    long spaceLimit = Quota.UNLIMITED;
    List<AclEntry> aclEntries = new ArrayList<>();
    List<XAttrProto> xattrs = new ArrayList<>();
    ProtoReader reader = new ProtoReader(encoded);
    reader.skipBytes(HEADER_SIZE + (hasFlag(encoded, HAS_POLICY) ? Character.BYTES : 0));
    while (reader.hasRemaining()) {
      int field = reader.readTag() >>> 3;
      if (field > lastField) {
        break;
      }
      switch (field) {
        case NAME_LIMIT_FIELD -> nameLimit = reader.readZigZag();
        case SPACE_LIMIT_FIELD -> spaceLimit = reader.readZigZag();
        case ACL_ENTRY_FIELD -> aclEntries.add(decodeAclEntry(reader.readBytes()));
        case XATTR_FIELD -> xattrs.add(decodeXattr(reader.readBytes()));
        default -> throw new IllegalStateException("Unknown inode extension field=" + field);
      }
    }
    return new InodeExtension(
        new Quota(nameLimit, spaceLimit), aclEntries, xattrs, resolvePolicy(encoded, NO_POLICY));
  }

  private static AclEntry decodeAclEntry(byte[] bytes) {
    String name = new String(bytes, 1, bytes.length - 1, UTF_8);
    return new AclEntry(
        (bytes[0] & 32) != 0, ACL_TYPES.get((bytes[0] >> 3) & 3), name, bytes[0] & 7);
  }

  private static XAttrProto decodeXattr(byte[] bytes) {
    try {
      return XAttrProto.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Invalid extended attribute in an inode extension", e);
    }
  }

  public byte[] toBytes() {
    if (equals(EMPTY)) {
      return new byte[0];
    }
    ByteBuf output = Unpooled.buffer().writeByte(VERSION).writeByte(0);
    int flags = 0;
    if (policy != NO_POLICY) {
      flags |= HAS_POLICY;
      output.writeChar(policy);
    }
    if (!quota.equals(Quota.NONE)) {
      flags |= HAS_QUOTA;
      ProtoWriter.writeZigZagField(output, NAME_LIMIT_FIELD, quota.nameLimit());
      ProtoWriter.writeZigZagField(output, SPACE_LIMIT_FIELD, quota.spaceLimit());
    }
    for (AclEntry entry : aclEntries) {
      flags |= entry.isDefault() ? HAS_DEFAULT_ACL : HAS_ACCESS_ACL;
      int start = beginMessage(output, ACL_ENTRY_FIELD);
      output.writeByte(
          (entry.isDefault() ? 32 : 0) | (entry.type().ordinal() << 3) | entry.access());
      output.writeBytes(entry.name().getBytes(UTF_8));
      endMessage(output, start);
    }
    for (XAttrProto xattr : xattrs) {
      writeBytesField(output, XATTR_FIELD, xattr.toByteArray());
    }
    return ByteBufUtil.getBytes(output.setByte(1, flags));
  }

  public InodeExtension withQuota(Quota newQuota) {
    return new InodeExtension(newQuota, aclEntries, xattrs, policy);
  }

  public InodeExtension withAclEntries(List<AclEntry> newEntries) {
    return new InodeExtension(quota, newEntries, xattrs, policy);
  }

  public InodeExtension withXattrs(List<XAttrProto> newXattrs) {
    return new InodeExtension(quota, aclEntries, newXattrs, policy);
  }

  public InodeExtension withPolicy(int newPolicy) {
    return new InodeExtension(quota, aclEntries, xattrs, newPolicy);
  }
}
