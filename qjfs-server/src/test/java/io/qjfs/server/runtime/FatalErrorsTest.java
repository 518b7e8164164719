package io.qjfs.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.net.Transport;
import io.qjfs.server.warmup.WarmUp;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class FatalErrorsTest {
  /** A process in which one background thread fails. */
  static final class FailingProcess {
    static void main() throws InterruptedException {
      FatalErrors.installDefaultHandler();
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                throw new IllegalStateException("injected");
              })
          .join();
    }
  }

  /** A process in which an event loop and a plain thread of the warm-up fail. */
  static final class FailingWarmUpProcess {
    static void main() throws InterruptedException {
      FatalErrors.installDefaultHandler();
      AtomicBoolean hasInjected = new AtomicBoolean();
      var warmUp = WarmUp.start();
      warmUp.setTarget(
          () -> {
            if (Thread.currentThread().getThreadGroup() instanceof FailureDomain
                && !hasInjected.getAndSet(true)) {
              injectFailures();
            }
            return WarmUp.FULL_CALL_COUNT;
          });

      while (!warmUp.hasReached(WarmUp.FULL_CALL_COUNT)) {
        Thread.sleep(10);
      }
      assertThat(hasInjected).isTrue();
    }

    private static void injectFailures() {
      Runnable failingTask =
          () -> {
            throw new IllegalStateException("injected");
          };
      EventLoopGroup loops = Transport.newEventLoopGroup("scratch", 1);
      NettyScheduler scheduler = new NettyScheduler(loops.next());
      scheduler.execute(failingTask);
      // No task may run on the inconsistent state.
      scheduler.execute(() -> Runtime.getRuntime().halt(1));
      Thread.ofPlatform().daemon(false).start(failingTask);
      Transport.shutdownGroup(loops);
    }
  }

  @Test
  void uncaughtExceptionOfABackgroundThreadTerminatesTheProcess() throws Exception {
    assertExitCode(FailingProcess.class, 70);
  }

  @Test
  void violatedInvariantInTheWarmUpDoesNotTerminateTheProcess() throws Exception {
    assertExitCode(FailingWarmUpProcess.class, 0);
  }

  private void assertExitCode(Class<?> mainClass, int expectedCode) throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isEqualTo(expectedCode);
  }
}
