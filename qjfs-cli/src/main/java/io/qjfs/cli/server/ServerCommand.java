package io.qjfs.cli.server;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.common.ParallelTask;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.memory.HeapCommitter;
import io.qjfs.common.memory.HeapPreallocator;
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
import java.util.concurrent.Callable;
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

  /** Starts the server and its HTTP port, which stays open until the process exits. */
  abstract Closeable startServer(ClusterConfig config, String id) throws IOException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var configLoad = new ParallelTask<>(configOptions::loadConfig);
    configLoad.submitToPool();
    Thread.ofPlatform()
        .name("heap-committer")
        .daemon()
        .start(
            () -> {
              HeapCommitter.commitHeap();
              HeapPreallocator.maintainReserve();
            });
    Logger logger = LoggerFactory.getLogger(ServerCommand.class);
    ClusterConfig config = configLoad.getResult();
    ServerConfig serverConfig = config.getServer(serverId);
    InetSocketAddress bindAddress = serverConfig.getBindAddress(0);
    if (bindAddress.isUnresolved()) {
      throw new UnknownHostException(bindAddress.getHostString());
    }
    FatalErrors.installDefaultHandler();
    Closeable server = startServer(config, serverId);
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
                  try (server) {
                    logger.info("Stopping");
                  } catch (IOException e) {
                    logger.warn("The server did not stop cleanly", e);
                  }
                },
                "shutdown"));
    Thread.currentThread().join();
    return ExitCodes.SUCCESS;
  }

  /** The {@code qjfs namespace-server} command. */
  @Command(
      name = "namespace-server",
      description = {
        "Run a namespace server in the foreground.",
        "On SIGTERM, an active first hands over to a standby."
      },
      footer = "%nExample:%n  qjfs namespace-server --id ns1")
  public static final class Namespace extends ServerCommand {
    @Override
    Closeable startServer(ClusterConfig config, String id) throws IOException {
      config
          .security()
          .checkClientBindAddress(config.getNamespaceServer(id).getBindAddress(0).getAddress());
      NamespaceServer server =
          NamespaceServer.start(
              config,
              id,
              WarmUp.start(TokenWarmUp.createTask(config, id)),
              Watchdog.start(config, id));
      MonitorServer.startForNamespaceServer(
          config, id, server::getStatus, server.createFsckHandler());
      return server::close;
    }
  }

  /** The {@code qjfs journal-server} command. */
  @Command(
      name = "journal-server",
      description = "Run a journal server in the foreground.",
      footer = "%nExample:%n  qjfs journal-server --id jn1")
  public static final class Journal extends ServerCommand {
    @Override
    Closeable startServer(ClusterConfig config, String id) throws IOException {
      JournalServerProcess server = JournalServerProcess.start(config, id);
      MonitorServer.startForJournalServer(config, id, server::getStatus);
      return server::close;
    }
  }
}
