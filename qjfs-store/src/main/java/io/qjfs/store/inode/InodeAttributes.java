package io.qjfs.store.inode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.common.StripeLayout;
import io.qjfs.store.encoding.ByteReader;
import io.qjfs.store.encoding.ByteWriter;
import io.qjfs.store.encoding.Hashing;
import io.qjfs.store.encoding.StoreFormatException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The attributes that many inodes share, and that the store keeps once in a dictionary. Immutable.
 * Construction encodes them, so on a hot path build them before the request reaches the sequencer.
 */
public final class InodeAttributes {
  private static final int MAX_SHORT_FIELD = 0xffff;
  private static final int OWNER_PERMISSIONS = 0700;

  private final String owner;
  private final String group;
  private final byte[] ownerBytes;
  private final byte[] groupBytes;
  private final int permission;
  private final int replication;
  private final long blockSize;
  private final long blockCapacity;
  private final @Nullable StripeLayout stripeLayout;

  /** The representation in edits and checkpoints. */
  public final byte[] encoding;

  public final long hash;

  /** The length of {@code encoding}, which can be read without a cache miss. */
  final int encodedLength;

  /** The owner's key in {@link MemoryAccounts}. */
  public final int accountKey;

  /**
   * Creates attributes.
   *
   * @param permission 16 bits, of which the lowest 9 are the POSIX mode
   * @param replication 0 for a directory, and {@link StripeLayout#getCode} for a striped file
   * @param blockSize 0 for a directory
   */
  public InodeAttributes(
      String owner, String group, int permission, int replication, long blockSize) {
    if (((permission | replication) & ~MAX_SHORT_FIELD) != 0) {
      throw new IllegalArgumentException(
          "Attribute exceeds 16 bits: permission=%d, replication=%d"
              .formatted(permission, replication));
    }
    this.owner = owner;
    this.group = group;
    this.permission = permission;
    this.replication = replication;
    this.blockSize = blockSize;
    stripeLayout = StripeLayout.isStriped(replication) ? decodeLayout(replication) : null;
    blockCapacity = stripeLayout == null ? blockSize : blockSize * stripeLayout.dataUnits();
    ownerBytes = owner.getBytes(UTF_8);
    groupBytes = group.getBytes(UTF_8);
    ByteWriter output = new ByteWriter();
    output.writeByteString(ownerBytes);
    output.writeByteString(groupBytes);
    output.writeVarint(permission);
    output.writeVarint(replication);
    output.writeVarint(blockSize);
    encoding = Arrays.copyOf(output.getArray(), output.getSize());
    hash = Hashing.mixBytes(0, encoding);
    encodedLength = encoding.length;
    accountKey = (int) (hashOwner(ownerBytes) >>> (Long.SIZE - MemoryAccounts.ACCOUNT_KEY_BITS));
  }

  private static StripeLayout decodeLayout(int code) {
    try {
      return StripeLayout.fromCode(code);
    } catch (IllegalArgumentException e) {
      throw new StoreFormatException(
          "Invalid stripe layout: code=%d, reason=%s".formatted(code, e.getMessage()));
    }
  }

  public static InodeAttributes decodeAttributes(byte[] bytes, int offset, int length) {
    ByteReader input = new ByteReader();
    input.wrapArray(bytes, offset, offset + length);
    var attributes =
        new InodeAttributes(
            new String(input.readByteString(), UTF_8).intern(),
            new String(input.readByteString(), UTF_8).intern(),
            input.readBoundedInt("permission", MAX_SHORT_FIELD),
            input.readBoundedInt("replication", MAX_SHORT_FIELD),
            input.readVarint());
    if (!attributes.hasEncoding(bytes, offset, length)) {
      throw new StoreFormatException("Non-canonical encoding: attributes=" + attributes);
    }
    return attributes;
  }

  public static long hashOwner(byte[] ownerBytes) {
    return Hashing.mixLong(Hashing.mixBytes(0, ownerBytes), 0) | 1;
  }

  /** Returns a directory's term of the checksum behind {@link NamespaceView#isSubtreeOwnedBy}. */
  public long computeOwnerChecksum() {
    return (permission & OWNER_PERMISSIONS) == OWNER_PERMISSIONS ? hashOwner(ownerBytes) : 0;
  }

  private boolean hasEncoding(byte[] bytes, int offset, int length) {
    return Arrays.equals(encoding, 0, encoding.length, bytes, offset, offset + length);
  }

  public String getOwner() {
    return owner;
  }

  public String getGroup() {
    return group;
  }

  /** Returns the owner in UTF-8. The caller must not modify the array. */
  public byte[] getOwnerBytes() {
    return ownerBytes;
  }

  /** Returns the group in UTF-8. The caller must not modify the array. */
  public byte[] getGroupBytes() {
    return groupBytes;
  }

  public int getPermission() {
    return permission;
  }

  /** Returns the stored value, which for a striped file is {@link StripeLayout#getCode}. */
  public int getReplication() {
    return replication;
  }

  /** Returns the replication that clients see, which is 1 for a striped file. */
  public int getReportedReplication() {
    return stripeLayout == null ? replication : 1;
  }

  public boolean isStriped() {
    return stripeLayout != null;
  }

  /** Returns null unless the file is erasure-coded. */
  public @Nullable StripeLayout getStripeLayout() {
    return stripeLayout;
  }

  /** Returns the number of storage nodes that hold a full block or block group. */
  public int getTargetCount() {
    return stripeLayout == null ? replication : stripeLayout.getTotalUnits();
  }

  /** Returns the file bytes in a full block or block group. */
  public long getBlockCapacity() {
    return blockCapacity;
  }

  /** Returns the space of a block or block group. An incomplete one counts as full. */
  public long computeBlockSpace(long length, boolean isComplete) {
    if (stripeLayout == null) {
      return replication * (isComplete ? length : Math.max(length, blockSize));
    }
    return isComplete
        ? stripeLayout.computeSpaceConsumed(length)
        : blockSize * stripeLayout.getTotalUnits();
  }

  public long getBlockSize() {
    return blockSize;
  }

  public InodeAttributes withOwnership(String newOwner, String newGroup) {
    return new InodeAttributes(newOwner, newGroup, permission, replication, blockSize);
  }

  public InodeAttributes withPermission(int newPermission) {
    return new InodeAttributes(owner, group, newPermission, replication, blockSize);
  }

  public InodeAttributes withReplication(int newReplication) {
    return new InodeAttributes(owner, group, permission, newReplication, blockSize);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof InodeAttributes that && Arrays.equals(encoding, that.encoding);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(hash);
  }

  @Override
  public String toString() {
    return "%s:%s %04o replication=%d blockSize=%d"
        .formatted(owner, group, permission, replication, blockSize);
  }
}
