package io.qjfs.bench.scenario;

import static java.io.OutputStream.nullOutputStream;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.bench.workload.LoadSample;
import io.qjfs.harness.LocalCluster;
import io.qjfs.storagesim.site.SiteInode;
import io.qjfs.storagesim.site.SiteModel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.DFSConfigKeys;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.hdfs.NameNodeProxies;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.HdfsConstants.DatanodeReportType;
import org.apache.hadoop.hdfs.protocol.OpenFilesIterator.OpenFilesType;
import org.apache.hadoop.hdfs.server.protocol.NamenodeProtocol;
import org.apache.hadoop.hdfs.tools.DFSck;
import org.apache.hadoop.ipc.RPC;
import org.apache.hadoop.util.functional.RemoteIterators;

/** Times Hadoop's administration commands, and the site's calls during each. */
final class AdministrationScenario {
  private static final int GET_BLOCKS_CALL_COUNT = 100;
  private static final Pattern BLOCK_TOTAL = Pattern.compile("Total blocks .*\t(\\d+)");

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
    SiteInode subtree = model.newInode().selectInode(model.getLargestDirectory());
    run.getResult().putValue("fsckLocationsFiles", subtree.getSummary().fileCount());
    recordSample("healthy", run.measureLoad(10));
    measureCommand("fsck", () -> checkWholeSite(model));
    measureCommand(
        "fsckLocations",
        () -> runFsck(nullOutputStream(), subtree.getPath(), "-files", "-blocks", "-locations"));
    measureCommand(
        "listCorrupt", () -> runFsck(nullOutputStream(), "/", "-list-corruptfileblocks"));
    measureCommand(
        "listOpenFiles",
        () ->
            RemoteIterators.toList(
                fileSystem.listOpenFiles(EnumSet.of(OpenFilesType.ALL_OPEN_FILES), "/")));
    String directoryOption = "--dir=" + run.getLocal().getDirectory();
    measureCommand(
        "top", () -> LocalCluster.runQjfs("admin", "top", directoryOption).getOutputOrThrow());
    measureCommand("getBlocks", this::requestMovableBlocks);
  }

  private void measureCommand(String name, Callable<?> command) {
    run.printEvent("Running " + name);
    run.getResult().putFigure(name + "Seconds", ScenarioRun.startTimedTask(command).join());
    recordSample(name, run.getLoad().takeSample());
  }

  private void recordSample(String name, LoadSample sample) {
    allCalls = allCalls.appendSample(run.putLatencies(name, sample));
  }

  private long checkWholeSite(SiteModel model) throws IOException {
    var output = new ByteArrayOutputStream();
    runFsck(output, "/");
    Matcher total = BLOCK_TOTAL.matcher(output.toString(UTF_8));
    long blockCount = total.find() ? Long.parseLong(total.group(1)) : 0;
    if (blockCount < model.getBlockCount()) {
      run.getLoad()
          .recordWrongAnswer(
              "fsck /: blockCount=%d, expected at least %d"
                  .formatted(blockCount, model.getBlockCount()));
    }
    run.getResult().putValue("fsckBlocks", blockCount);
    return blockCount;
  }

  private int runFsck(OutputStream sink, String... arguments) throws IOException {
    var configuration = new Configuration(fileSystem.getConf());
    configuration.setBoolean("fs.hdfs.impl.disable.cache", true);
    var output = new PrintStream(sink, false, UTF_8);
    int exitCode = new DFSck(configuration, output).run(arguments);
    if (exitCode != 0) {
      run.getLoad()
          .recordWrongAnswer(
              "fsck %s: exitCode=%d".formatted(String.join(" ", arguments), exitCode));
    }
    return exitCode;
  }

  /** Calls {@code getBlocks} with the balancer's default sizes and rate, for varying nodes. */
  private long requestMovableBlocks() throws IOException {
    NamenodeProtocol server =
        NameNodeProxies.createProxy(
                fileSystem.getConf(), fileSystem.getUri(), NamenodeProtocol.class)
            .getProxy();
    DatanodeInfo[] nodes = fileSystem.getDataNodeStats(DatanodeReportType.LIVE);
    double[] seconds = new double[GET_BLOCKS_CALL_COUNT];
    long offeredBytes = 0;
    for (int call = 0; call < seconds.length; call++) {
      long startNanos = System.nanoTime();
      for (var block :
          server
              .getBlocks(
                  nodes[call % nodes.length],
                  DFSConfigKeys.DFS_BALANCER_GETBLOCKS_SIZE_DEFAULT,
                  DFSConfigKeys.DFS_BALANCER_GETBLOCKS_MIN_BLOCK_SIZE_DEFAULT,
                  0,
                  StorageType.DISK)
              .getBlocks()) {
        offeredBytes += block.getBlock().getNumBytes();
      }
      seconds[call] = ScenarioRun.getSecondsSince(startNanos);
      ScenarioRun.sleepSeconds(1.0 / DFSConfigKeys.DFS_NAMENODE_GETBLOCKS_MAX_QPS_DEFAULT);
    }
    RPC.stopProxy(server);
    Arrays.sort(seconds);
    run.getResult().putFigure("getBlocksMedianCallMs", 1e3 * seconds[seconds.length / 2]);
    run.getResult().putFigure("getBlocksSlowestCallMs", 1e3 * seconds[seconds.length - 1]);
    run.getResult().putValue("getBlocksBytesPerCall", offeredBytes / seconds.length);
    return offeredBytes;
  }
}
