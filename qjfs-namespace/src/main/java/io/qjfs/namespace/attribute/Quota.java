package io.qjfs.namespace.attribute;

/**
 * The limits of a directory's subtree. Each is {@link #UNLIMITED} or not negative.
 *
 * @param nameLimit files and directories, including the directory itself
 * @param spaceLimit bytes in all replicas
 */
public record Quota(long nameLimit, long spaceLimit) {
  public static final long UNLIMITED = -1;
  public static final Quota NONE = new Quota(UNLIMITED, UNLIMITED);
}
