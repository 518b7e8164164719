package io.qjfs.cli.server;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.server.address.ServiceAddressAgent;
import io.qjfs.server.runtime.FatalErrors;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link ServiceAddressAgent} in the foreground until the process is terminated. */
@Command(
    name = "service-address",
    description = {
      "Hold a namespace server's service address, and take over that of a lost machine.",
      "Needs CAP_NET_ADMIN and CAP_NET_RAW."
    },
    footer = "%nExample:%n  qjfs service-address --id ns1")
public final class ServiceAddressCommand implements Callable<Integer> {
  @Mixin private ConfigOptions configOptions = new ConfigOptions();

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "ID of this machine's namespace server.")
  private String serverId = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    FatalErrors.installDefaultHandler();
    ServiceAddressAgent.start(configOptions.loadConfig(), serverId);
    Thread.currentThread().join();
    return ExitCodes.SUCCESS;
  }
}
