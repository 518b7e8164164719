package io.qjfs.store.inode;

/**
 * Totals of a subtree.
 *
 * @param fileCount files in the subtree
 * @param directoryCount directories in the subtree, including its root
 * @param length sum of the file lengths
 * @param spaceConsumed sum of {@link Inode#getSpaceConsumed}
 */
public record Summary(long fileCount, long directoryCount, long length, long spaceConsumed) {}
