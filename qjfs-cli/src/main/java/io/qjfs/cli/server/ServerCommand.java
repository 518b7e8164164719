package io.qjfs.cli.server;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.common.Failures;
import io.qjfs.common.ParallelTask;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigFile;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.memory.HeapCommitter;
import io.qjfs.common.memory.HeapPreallocator;
import io.qjfs.common.memory.SoftHeapLimit;
import io.qjfs.server.JournalServerProcess;
import io.qjfs.server.NamespaceServer;
import io.qjfs.server.monitor.MonitorServer;
import io.qjfs.server.runtime.FatalErrors;
import io.qjfs.server.warmup.TokenWarmUp;
import io.qjfs.server.warmup.WarmUp;
import io.qjfs.server.watchdog.Watchdog;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one server in the foreground until the process is terminated. */
public abstract class ServerCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "ID of the server in the configuration.")
  private String serverId = "";

  /** What the signals do to a running server. */
  record RunningServer(Closeable stopper, Callable<?> reloader) {}

  /** Starts the server and its HTTP port, which stays open until the process exits. */
  abstract RunningServer startServer(LiveConfig config, String id) throws IOException;

  /** Starts the work that does not depend on the configuration. */
  void prepareStart() {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    ConfigFile configFile = configOptions.openConfigFile();
    var configLoad = new ParallelTask<>(configFile);
    configLoad.submitToPool();
    Thread.ofPlatform()
        .name("heap-committer")
        .daemon()
        .start(
            () -> {
              HeapCommitter.commitHeap();
              SoftHeapLimit.followLiveHeap();
              HeapPreallocator.maintainReserve();
            });
    var hangupTask = new ParallelTask<>(HangupSignal::new);
    hangupTask.submitToPool();
    Logger logger = LoggerFactory.getLogger(ServerCommand.class);
    prepareStart();
    ClusterConfig config = configLoad.getResult();
    ServerConfig serverConfig = config.getServer(serverId);
    InetSocketAddress bindAddress = serverConfig.getBindAddress(0);
    if (bindAddress.isUnresolved()) {
      throw new UnknownHostException(bindAddress.getHostString());
    }
    FatalErrors.installDefaultHandler();
    RunningServer server = startServer(new LiveConfig(config, configFile), serverId);
    logger.info(
        "Started: id={}, clusterId={}, host={}, ports={}",
        serverId,
        config.clusterId(),
        bindAddress.getHostString(),
        serverConfig.getPorts());
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try (Closeable _ = server.stopper()) {
                    logger.info("Stopping");
                  } catch (IOException e) {
                    logger.warn("The server did not stop cleanly", e);
                  }
                },
                "shutdown"));
    HangupSignal hangups = hangupTask.getResult();
    while (true) {
      hangups.waitForSignal();
      try {
        server.reloader().call();
      } catch (Exception e) {
        logger.error("SIGHUP: {}", Failures.describeFailure(e));
      }
    }
  }

  /** The {@code qjfs namespace-server} command. */
  @Command(
      name = "namespace-server",
      description = {
        "Run a namespace server in the foreground.",
        "On SIGTERM, an active first hands over to a standby. SIGHUP reloads the configuration."
      },
      footer = "%nExample:%n  qjfs namespace-server --id ns1")
  public static final class Namespace extends ServerCommand {
    private @Nullable WarmUp warmUp;

    @Override
    void prepareStart() {
      warmUp = WarmUp.start();
    }

    @Override
    RunningServer startServer(LiveConfig liveConfig, String id) throws IOException {
      ClusterConfig config = liveConfig.get();
      config
          .security()
          .checkClientBindAddress(config.getNamespaceServer(id).getBindAddress(0).getAddress());
      Objects.requireNonNull(warmUp).setFinalTask(TokenWarmUp.createTask(config, id));
      NamespaceServer server =
          NamespaceServer.start(liveConfig, id, warmUp, Watchdog.start(liveConfig, id));
      MonitorServer.startForNamespaceServer(
          config, id, server, server.createFsckHandler(), server.getReporter());
      return new RunningServer(server::close, server::reloadFiles);
    }
  }

  /** The {@code qjfs journal-server} command. */
  @Command(
      name = "journal-server",
      description = "Run a journal server in the foreground. SIGHUP reloads the configuration.",
      footer = "%nExample:%n  qjfs journal-server --id jn1")
  public static final class Journal extends ServerCommand {
    @Override
    RunningServer startServer(LiveConfig config, String id) throws IOException {
      JournalServerProcess server = JournalServerProcess.start(config, id);
      MonitorServer.startForJournalServer(config.get(), id, server::getStatus);
      return new RunningServer(server::close, config::reloadFiles);
    }
  }
}
