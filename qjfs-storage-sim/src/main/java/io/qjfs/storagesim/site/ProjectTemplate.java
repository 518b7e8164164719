package io.qjfs.storagesim.site;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Shape of a project's directory tree, numbered in preorder from 0. Immutable. */
final class ProjectTemplate {
  private final int[] parents;
  private final int[] positions;
  private final int[] subtreeSizes;
  private final int[][] children;

  /** Builds a random tree whose typical leaf is at {@code leafDepth}. */
  ProjectTemplate(int directoryCount, double leafDepth, SplittableRandom random) {
    parents = new int[directoryCount];
    positions = new int[directoryCount];
    subtreeSizes = new int[directoryCount];
    children = new int[directoryCount][];
    buildSubtree(0, directoryCount, leafDepth, random);
  }

  int getParent(int directory) {
    return parents[directory];
  }

  /** Returns the index of {@code directory} among its parent's subdirectories. */
  int getPosition(int directory) {
    return positions[directory];
  }

  int getDepth(int directory) {
    return directory == 0 ? 0 : 1 + getDepth(parents[directory]);
  }

  int getSubtreeSize(int directory) {
    return subtreeSizes[directory];
  }

  int getChildCount(int directory) {
    return children[directory].length;
  }

  int getChild(int directory, int position) {
    return children[directory][position];
  }

  private void buildSubtree(int directory, int size, double levels, SplittableRandom random) {
    subtreeSizes[directory] = size;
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
    children[directory] = new int[childCount];
    for (int position = 0; position < childCount; position++) {
      int child = directory + 1 + position + boundaries[position];
      int childSize = 1 + boundaries[position + 1] - boundaries[position];
      children[directory][position] = child;
      parents[child] = directory;
      positions[child] = position;
      // Only small subtrees vary in depth, so that leafDepth determines the mean.
      double levelStep = childSize * 20L < parents.length ? random.nextDouble(-0.5, 2.5) : 1;
      buildSubtree(child, childSize, levels - levelStep, random);
    }
  }
}
