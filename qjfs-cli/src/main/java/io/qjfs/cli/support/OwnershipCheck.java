package io.qjfs.cli.support;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;

/** Detects private files that root has created in a directory of the servers' user. */
public final class OwnershipCheck {
  private static final String ROOT_USER = "root";

  private OwnershipCheck() {}

  /** Warns if this process runs as root and another user owns {@code directory} or its parent. */
  public static void warnIfWrittenByRoot(Path directory, CommandSpec command) throws IOException {
    if (!ROOT_USER.equals(System.getProperty("user.name"))) {
      return;
    }
    for (Path path : List.of(directory, directory.resolve(".."))) {
      String owner = Files.getOwner(path).getName();
      if (!owner.equals(ROOT_USER)) {
        command
            .commandLine()
            .getErr()
            .printf(
                "Warning: only root can read the new files. If servers run as %s, run: chown -R %s"
                    + " %s%n",
                owner, owner, directory);
        return;
      }
    }
  }
}
