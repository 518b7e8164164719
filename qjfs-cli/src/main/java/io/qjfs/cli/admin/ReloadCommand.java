package io.qjfs.cli.admin;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.common.Failures;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.LiveConfig;
import io.qjfs.common.config.ServerConfig;
import io.qjfs.common.tls.TlsIdentity;
import io.qjfs.server.status.AdminApi;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code qjfs admin reload} command. */
@Command(
    name = "reload",
    description = {
      "Make running servers read their configuration, certificates and exclude file again.",
      "Names the keys that need a restart. Exits with 1 if a server has not reloaded."
    },
    footer = "%nExample:%n  qjfs admin reload")
final class ReloadCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** One server's answer. */
  record Result(
      String id, List<String> appliedKeys, List<String> restartKeys, @Nullable String error) {
    String formatLine() {
      if (error != null) {
        return id + ": " + error;
      }
      return id
          + ": reloaded"
          + (appliedKeys.isEmpty() ? "" : "; applied " + String.join(", ", appliedKeys))
          + (restartKeys.isEmpty()
              ? ""
              : "; needs a restart for " + String.join(", ", restartKeys));
    }
  }

  @Mixin private ConfigOptions configOptions = new ConfigOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Reload only this server. On its machine, its own certificate suffices.")
  private @Nullable String serverId;

  @Override
  public Integer call() throws IOException {
    ClusterConfig config = configOptions.loadConfig();
    List<ServerConfig> servers =
        serverId == null ? config.getServers() : List.of(config.getServer(serverId));
    String name =
        serverId == null || TlsIdentity.existsIn(config.tls().directory(), ClusterConfig.ADMIN_NAME)
            ? ClusterConfig.ADMIN_NAME
            : serverId;
    var client = new AdminClient(config, TlsIdentity.load(config, name));
    List<Result> results = servers.stream().map(server -> reloadServer(client, server)).toList();
    output.printResult(
        results, results.stream().map(Result::formatLine).collect(Collectors.joining("\n")));
    return results.stream().allMatch(result -> result.error() == null)
        ? ExitCodes.SUCCESS
        : ExitCodes.FAILURE;
  }

  private static Result reloadServer(AdminClient client, ServerConfig server) {
    try {
      LiveConfig.Reload reload =
          client.call(
              server.getAdminAddress(), AdminApi.RELOAD_PATH, LiveConfig.Reload.class, TIMEOUT);
      return new Result(server.id(), reload.listKeys(false), reload.listKeys(true), null);
    } catch (IOException e) {
      return new Result(server.id(), List.of(), List.of(), Failures.describeFailure(e));
    }
  }
}
