package io.qjfs.common.placement;

import io.qjfs.common.Libc;
import io.qjfs.common.ThreadScheduling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Reads {@code /proc}. The lock of a CPU is an advisory lock on a subdirectory of a private
 * directory, and ends with the process. The pause lock is on the private directory itself.
 */
final class LinuxCpuSystem implements CpuSystem {
  private static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");
  private static final long NANOS_PER_TICK = 10_000_000;
  private static final int NICE_FIELD_INDEX = 2;
  private static final int IDLE_FIELD_INDEX = 4;
  private static final int STEAL_FIELD_INDEX = 8;
  private static final int O_CLOEXEC = 0x80000;
  private static final int LOCK_SH = 1;
  private static final int LOCK_EX = 2;
  private static final int LOCK_NB = 4;
  private static final int LOCK_UN = 8;

  /** Busy threads of the JVM and of the Hadoop client, which no thread factory of qjfs creates. */
  private static final Pattern AUXILIARY_NAME_PREFIX =
      Pattern.compile("Z[A-Z]|Shenandoah|C[12] Compiler|VM |ForkJoinPool|IPC ");

  /** Stay open for the lifetime of the process, because each tick tests every lock. */
  private final Map<Integer, Integer> lockDescriptors = new HashMap<>();

  private final Set<Integer> heldLockIds = new HashSet<>();
  private final Path cpuDirectory;

  /** Creates {@code cpuDirectory} when it first needs a lock. */
  LinuxCpuSystem(Path cpuDirectory) {
    this.cpuDirectory = cpuDirectory;
  }

  private static int parseThreadId(Path directory) {
    return Integer.parseInt(String.valueOf(directory.getFileName()));
  }

  @Override
  public BitSet getAllowedCpus() throws IOException {
    return ThreadScheduling.getAffinity((int) ProcessHandle.current().pid());
  }

  @Override
  public CpuTimes getCpuTimes() throws IOException {
    long stealNanos = 0;
    long niceNanos = 0;
    Map<Integer, Long> idleNanos = new HashMap<>();
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.substring("cpu".length()).split(" ", -1);
        long idleAndIoWaitTicks =
            Long.parseLong(fields[IDLE_FIELD_INDEX]) + Long.parseLong(fields[IDLE_FIELD_INDEX + 1]);
        stealNanos += Long.parseLong(fields[STEAL_FIELD_INDEX]) * NANOS_PER_TICK;
        niceNanos += Long.parseLong(fields[NICE_FIELD_INDEX]) * NANOS_PER_TICK;
        idleNanos.put(Integer.parseInt(fields[0]), idleAndIoWaitTicks * NANOS_PER_TICK);
      }
    }
    return new CpuTimes(idleNanos, stealNanos, niceNanos);
  }

  @Override
  public Set<Integer> listThreadIds() throws IOException {
    try (Stream<Path> directories = Files.list(THREADS_DIRECTORY)) {
      return directories.map(LinuxCpuSystem::parseThreadId).collect(Collectors.toSet());
    }
  }

  @Override
  public ThreadTimes getThreadTimes(int threadId) {
    String[] fields = readThreadFile(threadId, "schedstat", "0 0").split(" ", -1);
    return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
  }

  @Override
  public boolean isAuxiliaryThread(int threadId) {
    return ThreadScheduling.isAuxiliaryThread(threadId)
        || AUXILIARY_NAME_PREFIX.matcher(readThreadFile(threadId, "comm", "")).lookingAt();
  }

  private static String readThreadFile(int threadId, String name, String defaultContent) {
    try {
      return Files.readString(THREADS_DIRECTORY.resolve(threadId + "/" + name));
    } catch (IOException e) {
      return defaultContent;
    }
  }

  @Override
  public void setAffinity(int threadId, BitSet cpus) {
    ThreadScheduling.setAffinity(threadId, cpus);
  }

  @Override
  public boolean tryLock(int lockId) {
    return Libc.flock(getDescriptor(lockId), LOCK_EX | LOCK_NB) == 0 && heldLockIds.add(lockId);
  }

  @Override
  public void unlock(int lockId) {
    heldLockIds.remove(lockId);
    Libc.flock(getDescriptor(lockId), LOCK_UN);
  }

  @Override
  public boolean isLocked(int lockId) {
    int descriptor = getDescriptor(lockId);
    if (heldLockIds.contains(lockId) || Libc.flock(descriptor, LOCK_SH | LOCK_NB) < 0) {
      return descriptor >= 0;
    }
    Libc.flock(descriptor, LOCK_UN);
    return false;
  }

  private int getDescriptor(int lockId) {
    return lockDescriptors.computeIfAbsent(lockId, this::openLock);
  }

  /** Returns -1 for a lock that another user could hold, which then is neither taken nor obeyed. */
  private int openLock(int lockId) {
    try {
      Files.createDirectories(cpuDirectory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
      PosixFileAttributes attributes =
          Files.readAttributes(cpuDirectory, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
      if (!attributes.permissions().equals(OWNER_ONLY)
          || !attributes.owner().equals(Files.getOwner(THREADS_DIRECTORY))) {
        throw new IOException(cpuDirectory + " is accessible to another user");
      }
      return Libc.open(
          lockId == PAUSE_LOCK_ID
              ? cpuDirectory
              : Files.createDirectories(cpuDirectory.resolve("cpu" + lockId)),
          O_CLOEXEC);
    } catch (IOException e) {
      if (!lockDescriptors.containsValue(-1)) {
        LoggerFactory.getLogger(CpuPlacement.class).warn("Cannot reserve CPUs: {}", e.toString());
      }
      return -1;
    }
  }
}
