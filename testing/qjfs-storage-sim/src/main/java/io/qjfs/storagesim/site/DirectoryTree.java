package io.qjfs.storagesim.site;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * The directories and the ranges of file indexes that they contain. Immutable.
 *
 * <p>Directory 0 is the root and 1 to 40 are departments. The projects follow, an equal number per
 * department, each an instance of one {@link ProjectTemplate}. Files are numbered in directory
 * order, so those of any subtree form one range. File counts follow one Pareto distribution: its
 * highest quantiles go to the last directory of each project, and the rest repeat in every project.
 */
final class DirectoryTree {
  static final int DEPARTMENT_COUNT = 40;

  private static final int FIRST_PROJECT_DIRECTORY = 1 + DEPARTMENT_COUNT;
  private static final int PROJECT_DEPTH = 2;
  private static final int MEAN_INODE_DEPTH = 8;
  private static final int TEMPLATE_ATTEMPT_COUNT = 30;
  private static final int MAXIMUM_PROJECT_SIZE = 1 << 14;
  private static final int MAXIMUM_DIRECTORY_SIZE = 1_000_000;

  /** The file count of a directory is proportional to its rank to this power. */
  private static final double RANK_EXPONENT = -0.74;

  private final int projectsPerDepartment;
  private final int projectSize;
  private final ProjectTemplate template;
  private final long[] firstFilesByProject;
  private final long[] fileOffsetsInProject;
  private final RangeIndex projectsByFile;
  private final RangeIndex directoriesByFileOffset;
  private final long largestDirectory;
  private final long typicalDepartment;

  DirectoryTree(
      long approximateDirectoryCount, long fileCount, double scale, SplittableRandom random) {
    long projectDirectoryCount = approximateDirectoryCount - FIRST_PROJECT_DIRECTORY;
    projectsPerDepartment =
        (int) Math.ceilDiv(projectDirectoryCount, DEPARTMENT_COUNT * MAXIMUM_PROJECT_SIZE);
    int projectCount = projectsPerDepartment * DEPARTMENT_COUNT;
    projectSize = (int) Math.ceilDiv(projectDirectoryCount, projectCount);

    double largestSize =
        MAXIMUM_DIRECTORY_SIZE * StrictMath.pow(Math.min(1, scale), -RANK_EXPONENT);
    int[] projectsByRank = PseudoRandom.createPermutation(projectCount, random);
    long[] lastDirectorySizes = new long[projectCount];
    long remainingFileCount = fileCount;
    for (int rank = 0; rank < projectCount; rank++) {
      long size = (long) (largestSize * StrictMath.pow(rank + 1, RANK_EXPONENT));
      lastDirectorySizes[projectsByRank[rank]] = size;
      remainingFileCount -= size;
    }
    lastDirectorySizes[projectsByRank[projectCount - 1]] += remainingFileCount % projectCount;
    long templateFileCount = remainingFileCount / projectCount;
    largestDirectory = getProjectRoot(projectsByRank[0] + 1L) - 1;
    firstFilesByProject = new long[projectCount + 1];
    for (int project = 0; project < projectCount; project++) {
      firstFilesByProject[project + 1] =
          firstFilesByProject[project] + templateFileCount + lastDirectorySizes[project];
    }
    fileOffsetsInProject = distributeFiles(templateFileCount, projectSize - 1, random);
    template = chooseTemplate(random);
    projectsByFile = new RangeIndex(firstFilesByProject);
    directoriesByFileOffset = new RangeIndex(fileOffsetsInProject);
    long meanFileCount = fileCount / DEPARTMENT_COUNT;
    typicalDepartment =
        LongStream.rangeClosed(1, DEPARTMENT_COUNT)
            .boxed()
            .min(
                Comparator.comparingLong(
                    index ->
                        Math.abs(
                            getSubtreeEndFile(index) - getSubtreeFirstFile(index) - meanFileCount)))
            .orElseThrow();
  }

  long getDirectoryCount() {
    return getProjectRoot(firstFilesByProject.length - 1L);
  }

  /** Returns the parent of {@code directory}, or -1 for the root. */
  long getParent(long directory) {
    if (directory < FIRST_PROJECT_DIRECTORY) {
      return directory == 0 ? -1 : 0;
    }
    int offset = getOffsetInProject(directory);
    return offset == 0
        ? 1 + getProject(directory) / projectsPerDepartment
        : directory - offset + template.getParent(offset);
  }

  /** Returns the index of {@code directory} among its parent's subdirectories. */
  int getPosition(long directory) {
    if (directory < FIRST_PROJECT_DIRECTORY) {
      return (int) directory - 1;
    }
    int offset = getOffsetInProject(directory);
    return offset == 0
        ? getProject(directory) % projectsPerDepartment
        : template.getPosition(offset);
  }

  int getSubdirectoryCount(long directory) {
    if (directory < FIRST_PROJECT_DIRECTORY) {
      return directory == 0 ? DEPARTMENT_COUNT : projectsPerDepartment;
    }
    return template.getChildCount(getOffsetInProject(directory));
  }

  long getSubdirectory(long directory, int position) {
    if (directory < FIRST_PROJECT_DIRECTORY) {
      return directory == 0
          ? 1L + position
          : getProjectRoot((directory - 1) * projectsPerDepartment + position);
    }
    int offset = getOffsetInProject(directory);
    return directory - offset + template.getChild(offset, position);
  }

  /** Returns the number of directories in the subtree, {@code directory} included. */
  long getSubtreeSize(long directory) {
    if (directory < FIRST_PROJECT_DIRECTORY) {
      return directory == 0 ? getDirectoryCount() : 1 + (long) projectsPerDepartment * projectSize;
    }
    return template.getSubtreeSize(getOffsetInProject(directory));
  }

  long getSubtreeFirstFile(long directory) {
    return getFirstFile(
        directory < FIRST_PROJECT_DIRECTORY ? getSubdirectory(directory, 0) : directory);
  }

  long getSubtreeEndFile(long directory) {
    boolean isDepartment = directory > 0 && directory < FIRST_PROJECT_DIRECTORY;
    return getFirstFile(
        isDepartment
            ? getProjectRoot(directory * projectsPerDepartment)
            : directory + getSubtreeSize(directory));
  }

  /** Returns the number of files in the directories before {@code directory}. */
  long getFirstFile(long directory) {
    return directory < FIRST_PROJECT_DIRECTORY
        ? 0
        : firstFilesByProject[getProject(directory)]
            + fileOffsetsInProject[getOffsetInProject(directory)];
  }

  int getFileCount(long directory) {
    return (int) (getFirstFile(directory + 1) - getFirstFile(directory));
  }

  long findDirectoryOfFile(long fileIndex) {
    int project = projectsByFile.findRange(fileIndex);
    return getProjectRoot(project)
        + directoriesByFileOffset.findRange(fileIndex - firstFilesByProject[project]);
  }

  long getLargestDirectory() {
    return largestDirectory;
  }

  /** Returns the department whose file count is closest to the mean. */
  long getTypicalDepartment() {
    return typicalDepartment;
  }

  /** Returns the department that is or contains {@code directory}, or 0 for the root. */
  long getDepartment(long directory) {
    return directory < FIRST_PROJECT_DIRECTORY
        ? directory
        : 1 + getProject(directory) / projectsPerDepartment;
  }

  /** Returns the number of the project that is or contains {@code directory}, or -1. */
  int findProject(long directory) {
    return directory < FIRST_PROJECT_DIRECTORY ? -1 : getProject(directory);
  }

  boolean isProjectRoot(long directory) {
    return directory >= FIRST_PROJECT_DIRECTORY && getOffsetInProject(directory) == 0;
  }

  private long getProjectRoot(long project) {
    return FIRST_PROJECT_DIRECTORY + project * projectSize;
  }

  private int getProject(long directory) {
    return (int) (directory - FIRST_PROJECT_DIRECTORY) / projectSize;
  }

  private int getOffsetInProject(long directory) {
    return (int) (directory - FIRST_PROJECT_DIRECTORY) % projectSize;
  }

  /** Samples templates, correcting their depth, until the mean inode depth is close to 8. */
  private ProjectTemplate chooseTemplate(SplittableRandom random) {
    double leafDepth = MEAN_INODE_DEPTH - PROJECT_DEPTH - 1;
    for (int attempt = 1; ; attempt++) {
      var candidate = new ProjectTemplate(projectSize, leafDepth, random);
      double depthError = computeMeanDepth(candidate) - MEAN_INODE_DEPTH;
      if (Math.abs(depthError) < 0.05 || attempt == TEMPLATE_ATTEMPT_COUNT) {
        return candidate;
      }
      leafDepth -= depthError / 2;
    }
  }

  private double computeMeanDepth(ProjectTemplate candidate) {
    int projectCount = firstFilesByProject.length - 1;
    long projectFileCount = firstFilesByProject[projectCount] / projectCount;
    double depthSum = 0;
    for (int offset = 0; offset < projectSize; offset++) {
      long endFile = offset + 1 < projectSize ? fileOffsetsInProject[offset + 1] : projectFileCount;
      double depth = PROJECT_DEPTH + candidate.getDepth(offset);
      depthSum += depth + (depth + 1) * (endFile - fileOffsetsInProject[offset]);
    }
    return depthSum / (projectSize + projectFileCount);
  }

  /** Returns the cumulative file counts of {@code directoryCount} directories. */
  private static long[] distributeFiles(
      long fileCount, int directoryCount, SplittableRandom random) {
    int[] ranks = PseudoRandom.createPermutation(directoryCount, random);
    // Subtracting most of the lowest weight yields some empty and single-file directories.
    double weightOffset = 0.9 * StrictMath.pow(directoryCount + 1, RANK_EXPONENT);
    double[] cumulativeWeights = new double[directoryCount + 1];
    for (int index = 0; index < directoryCount; index++) {
      double weight = StrictMath.pow(ranks[index] + 2, RANK_EXPONENT) - weightOffset;
      cumulativeWeights[index + 1] = cumulativeWeights[index] + weight;
    }
    long[] offsets = new long[directoryCount + 1];
    for (int index = 0; index <= directoryCount; index++) {
      offsets[index] =
          Math.round(cumulativeWeights[index] / cumulativeWeights[directoryCount] * fileCount);
    }
    return offsets;
  }
}
