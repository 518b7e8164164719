package io.qjfs.common.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class HeapCommitterTest {
  private static final long SOFT_LIMIT_BYTES = 256L << 20;

  /** A process with the collector options of a server. */
  static final class CommittingProcess {
    static void main() throws Exception {
      Runtime runtime = Runtime.getRuntime();
      assertThat(runtime.totalMemory()).isLessThan(SOFT_LIMIT_BYTES / 2);
      HeapCommitter.commitHeap();
      assertThat(runtime.totalMemory())
          .isBetween(SOFT_LIMIT_BYTES * 5 / 4, SOFT_LIMIT_BYTES * 3 / 2);
      assertThat(runtime.freeMemory()).isGreaterThan(SOFT_LIMIT_BYTES);

      Thread.ofPlatform().daemon().start(HeapPreallocator::maintainReserve);
      waitForReserve();
      byte[] array = new byte[(int) runtime.totalMemory()];
      assertThat(runtime.totalMemory()).isGreaterThan(array.length);
      waitForReserve();
    }

    private static void waitForReserve() throws Exception {
      long expectedBytes = Runtime.getRuntime().totalMemory() / 4 * 5;
      for (int count = 0; count < 600 && getHeapFileBytes() < expectedBytes; count++) {
        Thread.sleep(100);
      }
      assertThat(getHeapFileBytes()).isBetween(expectedBytes, expectedBytes / 4 * 5);
    }

    private static long getHeapFileBytes() throws IOException {
      String file =
          "/proc/%d/fd/%d"
              .formatted(
                  ProcessHandle.current().pid(),
                  HeapPreallocator.findHeapDescriptor().orElseThrow());
      Process process = new ProcessBuilder("stat", "-L", "--format=%b", file).start();
      return 512 * Long.parseLong(process.inputReader().readAllAsString().strip());
    }
  }

  static final class GrowingProcess {
    static void main() throws Exception {
      SoftHeapLimit.followLiveHeap();
      List<byte[]> arrays = new ArrayList<>();
      arrays.add(new byte[(int) SOFT_LIMIT_BYTES / 4 * 3]);
      collectUntil(limitBytes -> limitBytes >= SOFT_LIMIT_BYTES / 2 * 3);
      assertThat(arrays.removeFirst()).isNotEmpty();
      collectUntil(limitBytes -> limitBytes == SOFT_LIMIT_BYTES);
    }

    private static void collectUntil(LongPredicate condition) throws InterruptedException {
      System.gc();
      for (int count = 0; count < 600 && !condition.test(SoftHeapLimit.getLimitBytes()); count++) {
        Thread.sleep(100);
      }
      assertThat(SoftHeapLimit.getLimitBytes()).matches(condition::test);
    }
  }

  @Test
  void softLimitIsCommittedAndAReserveFollowsTheGrowth() throws Exception {
    runProcess(CommittingProcess.class);
  }

  @Test
  void softLimitFollowsTheLiveHeap() throws Exception {
    runProcess(GrowingProcess.class);
  }

  private static void runProcess(Class<?> mainClass) throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-XX:+UseZGC",
                "-XX:-ZUncommit",
                "-Xms64m",
                "-Xmx1g",
                "-XX:SoftMaxHeapSize=" + SOFT_LIMIT_BYTES,
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }
}
