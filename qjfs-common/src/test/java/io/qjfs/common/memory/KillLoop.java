package io.qjfs.common.memory;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Starts one child JVM after another on the same {@link RetainedMemory}, and ends each with SIGKILL
 * at a random moment. The property {@code qjfs.killCount} sets their number.
 */
public final class KillLoop {
  /** What a child reports. It reports either of the first two, and later {@link #VERIFIED}. */
  public enum Event {
    CREATED,
    ADOPTED,
    VERIFIED
  }

  private static final int KILL_COUNT = Integer.getInteger("qjfs.killCount", 3);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final Map<Event, Integer> eventCounts = new EnumMap<>(Event.class);
  private final Random random = new Random();
  private final List<String> command = new ArrayList<>();

  private KillLoop(Class<?> mainClass, Path memoryPath) {
    command.add(ProcessHandle.current().info().command().orElseThrow());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(argument -> !argument.startsWith("-javaagent"))
        .forEach(command::add);
    command.addAll(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    command.add(memoryPath.toString());
  }

  /** Returns how often each event occurred. The last child verifies what all others have left. */
  public static Map<Event, Integer> runChildren(Class<?> mainClass) throws Exception {
    try (var process = new TestProcess()) {
      var loop = new KillLoop(mainClass, process.releaseMemory());
      for (int count = 1; count <= KILL_COUNT; count++) {
        loop.runChild(count == KILL_COUNT || loop.random.nextBoolean());
      }
      System.out.printf("killCount=%d, eventCounts=%s%n", KILL_COUNT, loop.eventCounts);
      return loop.eventCounts;
    }
  }

  private void runChild(boolean waitsForVerification) throws IOException, InterruptedException {
    Process child = new ProcessBuilder(command).redirectErrorStream(true).start();
    var output = new StringBuilder();
    try (BufferedReader lines = child.inputReader()) {
      String line;
      while ((line = lines.readLine()) != null
          && !(recordLine(line, output)
              && (!waitsForVerification || line.equals(Event.VERIFIED.name())))) {}
      LockSupport.parkNanos(line == null ? 0 : random.nextLong(MAX_DELAY_NANOS));
      child.toHandle().destroyForcibly();
      lines.lines().forEach(each -> recordLine(each, output));
      if (line == null || child.waitFor() != 128 + 9 || output.indexOf("\tat ") >= 0) {
        throw new AssertionError("A child has failed after %s:%n%s".formatted(eventCounts, output));
      }
    } finally {
      child.destroyForcibly();
    }
  }

  /** Returns whether the line is an event. */
  private boolean recordLine(String line, StringBuilder output) {
    output.append(line).append('\n');
    for (Event event : Event.values()) {
      if (event.name().equals(line)) {
        eventCounts.merge(event, 1, Integer::sum);
        return true;
      }
    }
    return false;
  }

  /** In a child: opens the memory, and makes a failure of any thread end the process. */
  public static RetainedMemory openMemory(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    ProcessHandle.current()
        .parent()
        .ifPresent(parent -> parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1)));
    return RetainedMemory.open(Path.of(arguments[0]), Duration.ofMinutes(1));
  }

  /** In a child. */
  public static void reportEvent(Event event) {
    System.out.println(event);
  }
}
