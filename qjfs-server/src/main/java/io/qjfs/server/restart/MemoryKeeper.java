package io.qjfs.server.restart;

import io.qjfs.common.Failures;
import io.qjfs.common.memory.RetainedMemory;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shell process that holds the {@link RetainedMemory} open after the server has ended. A
 * <em>marker file</em> in the data directory names it. Once the server has ended, it exits when
 * that file is gone or after {@link #TIMEOUT}, and the kernel frees the memory.
 */
public final class MemoryKeeper {
  /** The journal keeps five minutes of peak edits, and longer replays are slower than a copy. */
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  /** The kernel needs this long, at most, to remove the address space of a killed process. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(5);

  private static final String MARKER_PREFIX = "retained-memory-";

  /** Its standard input ends with the server. Arguments: the memory, the marker prefix, seconds. */
  private static final String SCRIPT =
      """
      trap '' HUP
      exec 3<"$1" && echo && exec >&- || exit
      read -r line
      seconds=0
      while [ -e "$2$$" ] && [ $((seconds += 1)) -le "$3" ]; do sleep 1; done
      rm -f "$2$$"
      """;

  private static final Logger LOG = LoggerFactory.getLogger(MemoryKeeper.class);

  /** Reachable, because the garbage collector would close its standard input. */
  private final Process process;

  private MemoryKeeper(Process process) {
    this.process = process;
  }

  /** Returns the memory that this data directory's last process has left, and ends its keeper. */
  static Optional<RetainedMemory> takeMemory(Path dataDirectory) throws IOException {
    Optional<RetainedMemory> memory = Optional.empty();
    for (Path marker : listMarkers(dataDirectory)) {
      memory = memory.or(() -> tryOpenMemory(marker));
      Files.deleteIfExists(marker);
    }
    return memory;
  }

  /** Makes the keeper of a stopped server free the memory within a second. */
  public static void discardMemory(Path dataDirectory) throws IOException {
    for (Path marker : listMarkers(dataDirectory)) {
      Files.deleteIfExists(marker);
    }
  }

  private static List<Path> listMarkers(Path dataDirectory) throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files
          .filter(file -> file.getFileName().toString().matches(MARKER_PREFIX + "[0-9]+"))
          .toList();
    }
  }

  private static Optional<RetainedMemory> tryOpenMemory(Path marker) {
    String pid = marker.getFileName().toString().substring(MARKER_PREFIX.length());
    Path descriptorPath = Path.of("/proc", pid, "fd", "3");
    try {
      if (!Files.readString(marker).equals(describeFiles(marker, descriptorPath))) {
        throw new IOException("The data directory is a copy, or the machine has restarted");
      }
      return Optional.of(RetainedMemory.open(descriptorPath, LOCK_TIMEOUT));
    } catch (IOException e) {
      LOG.info("No retained memory: keeperPid={}, reason={}", pid, Failures.describeFailure(e));
      return Optional.empty();
    }
  }

  /** Starts a keeper. The caller has locked the data directory. */
  static MemoryKeeper start(RetainedMemory memory, Path dataDirectory) throws IOException {
    String prefix = dataDirectory.toAbsolutePath().resolve(MARKER_PREFIX).toString();
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                SCRIPT,
                "qjfs-memory-keeper",
                memory.getDescriptorPath().toString(),
                prefix,
                Long.toString(TIMEOUT.toSeconds()))
            .directory(new File("/"))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    var keeper = new MemoryKeeper(process);
    try (InputStream output = process.getInputStream()) {
      if (output.read() < 0) {
        throw new IOException("The keeper cannot open " + memory.getDescriptorPath());
      }
      // Not synced, because a power loss takes the memory too.
      Path marker = Files.createFile(Path.of(prefix + process.pid()));
      Files.writeString(marker, describeFiles(marker, memory.getDescriptorPath()));
    } catch (IOException e) {
      keeper.detach();
      throw e;
    }
    return keeper;
  }

  /** Starts the timeout, as the end of this process does. */
  void detach() throws IOException {
    process.getOutputStream().close();
  }

  /** Returns the devices and inodes, which differ for a copy of the marker and for other memory. */
  private static String describeFiles(Path marker, Path descriptorPath) throws IOException {
    return Files.getAttribute(marker, "fileKey")
        + " "
        + Files.getAttribute(descriptorPath, "fileKey");
  }
}
