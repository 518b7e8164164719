import io.qjfs.server.warmup.WarmUp;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs only the warm-up, and prints the time and the CPU time at several call counts. */
final class WarmUpProbe {
  private static final double TICKS_PER_SECOND = 100;

  private WarmUpProbe() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    WarmUp warmUp = WarmUp.start();
    warmUp.setTarget(() -> Integer.MAX_VALUE);
    for (int callCount : new int[] {1, 3000, 20_000, WarmUp.FULL_CALL_COUNT}) {
      while (!warmUp.hasReached(callCount)) {
        Thread.sleep(10);
      }
      System.out.printf(
          "callCount=%d seconds=%.1f warmUpCpuSeconds=%.1f compilerCpuSeconds=%.1f%n",
          callCount,
          ManagementFactory.getRuntimeMXBean().getUptime() / 1e3,
          sumCpuSeconds("warm-up"),
          sumCpuSeconds("C2"));
    }
    System.exit(0);
  }

  private static double sumCpuSeconds(String threadPrefix) throws IOException {
    long tickCount = 0;
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        try {
          String stat = Files.readString(thread.resolve("stat"));
          if (stat.contains("(" + threadPrefix)) {
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
            tickCount += Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
          }
        } catch (NoSuchFileException _) {
          // The thread has ended.
        }
      }
    }
    return tickCount / TICKS_PER_SECOND;
  }
}
