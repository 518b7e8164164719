package io.qjfs.cli.admin;

import io.qjfs.checkpoint.CheckpointInfo;
import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.ProgressReporter;
import io.qjfs.cli.support.Units;
import io.qjfs.common.config.NamespaceServerConfig;
import io.qjfs.server.status.AdminApi;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code qjfs admin store-image} command. */
@Command(
    name = "store-image",
    description = "Store each namespace server's tables on its disk, for a faster cold start.",
    footer = "%nExample:%n  qjfs admin store-image")
final class StoreImageCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();
  @Mixin private OutputOptions output = new OutputOptions();

  @Option(names = "--id", paramLabel = "ID", description = "Only this server.")
  private @Nullable String requestedId;

  @Override
  public Integer call() throws IOException {
    AdminSession session = AdminSession.open(configOptions);
    List<NamespaceServerConfig> servers =
        requestedId == null
            ? session.config().namespaceServers()
            : List.of(session.config().getNamespaceServer(requestedId));
    Map<String, CheckpointInfo> images = new LinkedHashMap<>();
    for (NamespaceServerConfig server : servers) {
      try (ProgressReporter _ = new ProgressReporter("Storing the image of " + server.id())) {
        images.put(
            server.id(),
            session.callServer(server.id(), AdminApi.IMAGE_PATH, Map.of(), CheckpointInfo.class));
      }
    }
    output.printResult(
        images,
        images.entrySet().stream()
            .map(
                entry ->
                    "%s has an image at txid %d (%s)"
                        .formatted(
                            entry.getKey(),
                            entry.getValue().txid(),
                            Units.formatBytes(entry.getValue().sizeBytes())))
            .collect(Collectors.joining("\n")));
    return ExitCodes.SUCCESS;
  }
}
