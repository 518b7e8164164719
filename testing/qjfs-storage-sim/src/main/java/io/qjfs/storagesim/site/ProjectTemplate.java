package io.qjfs.storagesim.site;

import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;

/** Shape of a project's directory tree, numbered in preorder from 0. Immutable. */
final class ProjectTemplate {
  // The columns of a directory's row. A path needs one cache line for each ancestor.
  private static final int PARENT = 0;
  private static final int POSITION = 1;
  private static final int CHILD_COUNT = 2;
  private static final int SUBTREE_SIZE = 3;
  private static final int COLUMN_COUNT = 4;

  private final char[] rows;
  private final int[][] children;

  /** Builds a random tree whose typical leaf is at {@code leafDepth}. */
  ProjectTemplate(int directoryCount, double leafDepth, SplittableRandom random) {
    rows = new char[COLUMN_COUNT * Objects.checkIndex(directoryCount, Character.MAX_VALUE)];
    children = new int[directoryCount][];
    buildSubtree(0, directoryCount, leafDepth, random);
  }

  int getParent(int directory) {
    return rows[COLUMN_COUNT * directory + PARENT];
  }

  /** Returns the index of {@code directory} among its parent's subdirectories. */
  int getPosition(int directory) {
    return rows[COLUMN_COUNT * directory + POSITION];
  }

  int getDepth(int directory) {
    return directory == 0 ? 0 : 1 + getDepth(getParent(directory));
  }

  int getSubtreeSize(int directory) {
    return rows[COLUMN_COUNT * directory + SUBTREE_SIZE];
  }

  int getChildCount(int directory) {
    return rows[COLUMN_COUNT * directory + CHILD_COUNT];
  }

  int getChild(int directory, int position) {
    return children[directory][position];
  }

  private void buildSubtree(int directory, int size, double levels, SplittableRandom random) {
    rows[COLUMN_COUNT * directory + SUBTREE_SIZE] = (char) size;
    int descendantCount = size - 1;
    double width = StrictMath.pow(descendantCount, 1 / Math.max(1, levels));
    int childCount = (int) Math.min(descendantCount, width + random.nextDouble());
    // Each child gets one directory, and random boundaries divide the others.
    int spareCount = descendantCount - childCount;
    int[] boundaries = new int[childCount + 1];
    for (int position = 1; position <= childCount; position++) {
      boundaries[position] = position == childCount ? spareCount : random.nextInt(spareCount + 1);
    }
    Arrays.sort(boundaries);
    rows[COLUMN_COUNT * directory + CHILD_COUNT] = (char) childCount;
    children[directory] = new int[childCount];
    for (int position = 0; position < childCount; position++) {
      int child = directory + 1 + position + boundaries[position];
      int childSize = 1 + boundaries[position + 1] - boundaries[position];
      children[directory][position] = child;
      rows[COLUMN_COUNT * child + PARENT] = (char) directory;
      rows[COLUMN_COUNT * child + POSITION] = (char) position;
      // Only small subtrees vary in depth, so that leafDepth determines the mean.
      double levelStep = childSize * 20L < children.length ? random.nextDouble(-0.5, 2.5) : 1;
      buildSubtree(child, childSize, levels - levelStep, random);
    }
  }
}
