package io.qjfs.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.LocalCluster;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.concurrent.Callable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.OpenFilesIterator.OpenFilesType;
import org.apache.hadoop.hdfs.tools.DFSck;
import org.apache.hadoop.util.functional.RemoteIterators;

/** Times Hadoop's administration commands, and the site's calls during each. */
final class AdministrationScenario {
  private final ScenarioRun run;
  private final DistributedFileSystem fileSystem;
  private LoadSample allCalls;

  private AdministrationScenario(ScenarioRun run, DistributedFileSystem fileSystem) {
    this.run = run;
    this.fileSystem = fileSystem;
    allCalls = run.measureLoad(0);
  }

  static LoadSample runCommands(ScenarioRun run) throws IOException {
    try (DistributedFileSystem fileSystem = run.getLoad().openSuperuserFileSystem()) {
      var scenario = new AdministrationScenario(run, fileSystem);
      scenario.measureCommands();
      return scenario.allCalls.appendSample(run.finishLoad());
    }
  }

  private void measureCommands() {
    SiteModel model = run.getLoad().getNamespace().getModel();
    SiteInode subtree = model.newInode().selectInode(model.getLargeSubtree());
    run.getResult().putValue("fsckFiles", subtree.getSummary().fileCount());
    recordSample("healthy", run.measureLoad(10));
    measureCommand("fsck", () -> runFsck(subtree.getPath()));
    measureCommand(
        "fsckLocations", () -> runFsck(subtree.getPath(), "-files", "-blocks", "-locations"));
    measureCommand("listCorrupt", () -> runFsck("/", "-list-corruptfileblocks"));
    measureCommand(
        "listOpenFiles",
        () ->
            RemoteIterators.toList(
                fileSystem.listOpenFiles(EnumSet.of(OpenFilesType.ALL_OPEN_FILES), "/")));
    String directoryOption = "--dir=" + run.getLocal().getDirectory();
    measureCommand(
        "top", () -> LocalCluster.runQjfs("admin", "top", directoryOption).getOutputOrThrow());
    measureCommand("decommission", this::decommissionNode);
  }

  private void measureCommand(String name, Callable<?> command) {
    run.printEvent("Running " + name);
    run.getResult().putFigure(name + "Seconds", ScenarioRun.startTimedTask(command).join());
    recordSample(name, run.getLoad().takeSample());
  }

  private void recordSample(String name, LoadSample sample) {
    run.getResult().putFigure(name + "P99Ms", sample.site().getP99Millis());
    run.getResult().putFigure(name + "MaxMs", sample.site().getMaximumMillis());
    allCalls = allCalls.appendSample(sample);
  }

  private int runFsck(String... arguments) throws IOException {
    var configuration = new Configuration(fileSystem.getConf());
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    var output = new PrintStream(OutputStream.nullOutputStream(), false, UTF_8);
    int exitCode = new DFSck(configuration, output).run(arguments);
    if (exitCode != 0) {
      run.getLoad()
          .recordWrongAnswer(
              "fsck %s: exitCode=%d".formatted(String.join(" ", arguments), exitCode));
    }
    return exitCode;
  }

  /** Returns the node to service once it is drained, or after the scenario's duration. */
  private boolean decommissionNode() throws IOException {
    Path excludeFile = run.getAdmin().getConfig().storage().excludeFile().orElseThrow();
    DatanodeInfo node = fileSystem.getDataNodeStats(DatanodeReportType.LIVE)[0];
    Files.writeString(excludeFile, node.getXferAddr());
    fileSystem.refreshNodes();
    long startNanos = System.nanoTime();
    boolean isDrained = false;
    while (!isDrained && ScenarioRun.getSecondsSince(startNanos) < run.getSeconds()) {
      ScenarioRun.sleepSeconds(1);
      isDrained = fileSystem.getDataNodeStats(DatanodeReportType.DECOMMISSIONING).length == 0;
    }
    run.getResult().putValue("decommissionReplicas", node.getNumBlocks());
    run.getResult().putValue("decommissionRemaining", fileSystem.getLowRedundancyBlocksCount());
    Files.writeString(excludeFile, "");
    fileSystem.refreshNodes();
    return isDrained;
  }
}
