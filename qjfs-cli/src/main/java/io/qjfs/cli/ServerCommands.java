package io.qjfs.cli;

import io.qjfs.cli.admin.AdminCommand;
import io.qjfs.cli.server.ServerCommand;
import io.qjfs.cli.server.ServiceAddressCommand;
import java.util.List;

/** The entry point of servers and of {@code qjfs admin}. Their class path has no tool. */
public final class ServerCommands {
  private ServerCommands() {}

  public static void main(String[] arguments) {
    QjfsCommand.runCommand(
        arguments,
        List.of(
            ServerCommand.Journal.class,
            ServerCommand.Namespace.class,
            ServiceAddressCommand.class,
            AdminCommand.class));
  }
}
