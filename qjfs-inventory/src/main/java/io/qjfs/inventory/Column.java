package io.qjfs.inventory;

import io.qjfs.common.StripeLayout;
import io.qjfs.store.inode.Inode;
import java.util.Locale;
import java.util.stream.IntStream;

/** The columns of the inventory, in order. docs/manual/usage.md describes them. */
enum Column {
  PATH(Type.TEXT),
  IS_DIRECTORY(Type.BOOLEAN),
  OWNER(Type.TEXT),
  GROUP_NAME(Type.TEXT),
  PERMISSION(Type.TEXT),
  SIZE(Type.INTEGER),
  BLOCKS(Type.INTEGER),
  BLOCK_SIZE(Type.INTEGER),
  REPLICATION(Type.INTEGER),
  MODIFICATION_TIME(Type.TIME),
  ACCESS_TIME(Type.TIME),
  IS_OPEN(Type.BOOLEAN),
  INODE_ID(Type.INTEGER),
  SPACE_CONSUMED(Type.INTEGER),
  ERASURE_CODING_POLICY(Type.TEXT);

  /** A time is in milliseconds since 1970. */
  enum Type {
    TEXT,
    BOOLEAN,
    INTEGER,
    TIME
  }

  /** The permission bits and the sticky bit. */
  private static final int MODE_MASK = 01777;

  private static final String[] OCTAL_MODES =
      IntStream.rangeClosed(0, MODE_MASK).mapToObj("%04o"::formatted).toArray(String[]::new);

  private final Type type;

  Column(Type type) {
    this.type = type;
  }

  Type getType() {
    return type;
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  static String formatPermission(Inode inode) {
    return OCTAL_MODES[inode.getAttributes().getPermission() & MODE_MASK];
  }

  /** Returns the empty string unless the inode is an erasure-coded file. */
  static String formatPolicy(Inode inode) {
    StripeLayout layout = inode.getAttributes().getStripeLayout();
    return layout == null ? "" : layout.getPolicyName();
  }

  /** Returns the value of a column that is not text. True is 1. */
  long getNumber(Inode inode) {
    return switch (this) {
      case IS_DIRECTORY -> inode.isDirectory() ? 1 : 0;
      case SIZE -> inode.getLength();
      case BLOCKS -> inode.getBlockCount();
      case BLOCK_SIZE -> inode.getAttributes().getBlockSize();
      case REPLICATION -> inode.getAttributes().getReportedReplication();
      case MODIFICATION_TIME -> inode.getModificationTime();
      case ACCESS_TIME -> inode.getAccessTime();
      case IS_OPEN -> inode.isOpen() ? 1 : 0;
      case INODE_ID -> inode.getId();
      case SPACE_CONSUMED -> inode.getSpaceConsumed();
      case PATH, OWNER, GROUP_NAME, PERMISSION, ERASURE_CODING_POLICY ->
          throw new IllegalArgumentException("Text column: " + this);
    };
  }
}
