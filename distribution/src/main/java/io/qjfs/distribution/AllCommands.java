package io.qjfs.distribution;

import io.qjfs.bench.BenchCommand;
import io.qjfs.bench.DemoCommand;
import io.qjfs.cli.QjfsCommand;
import io.qjfs.cli.admin.AdminCommand;
import io.qjfs.cli.admin.BackupCommand;
import io.qjfs.cli.admin.InspectCommand;
import io.qjfs.cli.config.CertificatesCommand;
import io.qjfs.cli.config.HadoopConfigCommand;
import io.qjfs.cli.server.FormatCommand;
import io.qjfs.cli.server.RestoreCommand;
import io.qjfs.cli.server.ServerCommand;
import io.qjfs.cli.server.ServiceAddressCommand;
import io.qjfs.faulttests.FaultTestCommand;
import io.qjfs.hdfsimport.command.ImportHdfsCommand;
import io.qjfs.inventory.InventoryCommand;
import io.qjfs.localcluster.ClusterCommand;
import io.qjfs.localcluster.DataNodeCommand;
import io.qjfs.localcluster.GenerateNamespaceCommand;
import io.qjfs.storagesim.StorageSimCommand;
import java.util.List;
import picocli.CommandLine;

/** The entry point with every command of the package, in the order of {@code qjfs --help}. */
public final class AllCommands {
  private AllCommands() {}

  public static void main(String[] arguments) {
    QjfsCommand.runCommand(arguments, getCommands());
  }

  static List<Class<?>> getCommands() {
    return List.of(
        DemoCommand.class,
        ClusterCommand.class,
        DataNodeCommand.class,
        HadoopToolCommand.Dfs.class,
        AdminCommand.class,
        CertificatesCommand.class,
        FormatCommand.class,
        ServerCommand.Journal.class,
        ServiceAddressCommand.class,
        ServerCommand.Namespace.class,
        HadoopConfigCommand.ForClients.class,
        HadoopConfigCommand.ForDataNodes.class,
        BackupCommand.class,
        RestoreCommand.class,
        ImportHdfsCommand.class,
        InspectCommand.class,
        InventoryCommand.class,
        GenerateNamespaceCommand.class,
        StorageSimCommand.class,
        HadoopToolCommand.DfsAdmin.class,
        HadoopToolCommand.Fsck.class,
        HadoopToolCommand.Balancer.class,
        HadoopToolCommand.ErasureCoding.class,
        HadoopToolCommand.HaAdmin.class,
        BenchCommand.class,
        FaultTestCommand.class,
        CommandLine.HelpCommand.class);
  }
}
