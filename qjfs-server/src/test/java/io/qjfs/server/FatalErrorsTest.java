package io.qjfs.server;

import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
  void uncaughtExceptionOfABackgroundThreadTerminatesTheProcess() throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                FailingProcess.class.getName())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.waitFor()).isEqualTo(70);
  }
}
