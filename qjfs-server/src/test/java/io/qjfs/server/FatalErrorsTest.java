package io.qjfs.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.net.Transport;
import io.qjfs.common.tls.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    static void main(String[] arguments) throws IOException {
      FatalErrors.installDefaultHandler();
      ClusterConfig config =
          ClusterConfig.parse(
              """
              cluster-id: test
              namespace-servers: [{id: ns1, host: 127.0.0.1, data-directory: ns1}]
              journal-servers: [{id: jn1, host: 127.0.0.1}]
              journal: {mark-directory: .}
              """,
              Path.of(arguments[0]));
      AtomicBoolean hasInjected = new AtomicBoolean();
      try (ServerContext context =
          ServerContext.open(
              config,
              config.getNamespaceServer("ns1"),
              CertificateAuthority.generate("test").issueIdentity("ns1"))) {
        StandbyWarmUp.runWarmUp(
            context,
            () -> {
              if (!hasInjected.getAndSet(true)) {
                injectFailures();
              }
              return false;
            });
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

  @TempDir Path directory;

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
                mainClass.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isEqualTo(expectedCode);
  }
}
