package io.qjfs.server.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.qjfs.common.PrivateFiles;
import io.qjfs.common.admin.Json;
import io.qjfs.common.config.AuditConfig;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.namespace.call.ServerAction;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetFileInfoRequestProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class AuditLogTest {
  private static final Caller CALLER = Caller.createLocal("alice");

  /** The files retain more than 1 MiB and less than 2, so the buffer has 1 MiB. */
  private static final String SMALL_BUFFER = "max-file-bytes: 1000000, max-files: 2";

  @TempDir Path baseDirectory;
  private Path directory;
  private Path markDirectory;

  @BeforeEach
  void createDirectories() throws IOException {
    directory = Files.createDirectory(baseDirectory.resolve("audit"));
    markDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "qjfs-test");
  }

  @AfterEach
  void deleteMarkDirectory() throws IOException {
    PrivateFiles.deleteTree(markDirectory);
  }

  private ClusterConfig createConfig(String settings) {
    return ClusterConfig.parse(
        """
        cluster-id: test
        namespace-servers: [{id: ns1, host: h, data-directory: .}]
        journal-servers: [{id: jn1, host: h}]
        journal: {mark-directory: %s}
        audit: {directory: audit, %s}
        """
            .formatted(markDirectory, settings),
        baseDirectory);
  }

  private AuditLog openLog(String settings) throws IOException {
    return AuditLog.open(createConfig(settings), "ns1");
  }

  private ByteBuffer mapBufferFile() throws IOException {
    return PrivateFiles.mapTmpfsFile(AuditLog.getBufferFile(createConfig(""), "ns1"), 1 << 20)
        .order(ByteOrder.nativeOrder());
  }

  private static void offerEntry(AuditBuffer buffer, String source) {
    var description = new ChangeDescription(source);
    assertThat(
            buffer.offerRecord(
                AuditRecords.encodeCall(1, CALLER, "mkdirs", description, null, 100)))
        .isTrue();
  }

  /** Makes the creation of audit files fail until {@link #repairDisk}. */
  private void failDisk() throws IOException {
    Files.delete(directory);
    Files.createFile(directory);
  }

  private void repairDisk() throws IOException {
    Files.delete(directory);
  }

  private List<String> readSources() throws IOException {
    return readEntries().stream().map(entry -> entry.get("source").asString()).toList();
  }

  private List<JsonNode> readEntries() throws IOException {
    List<JsonNode> entries = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
        Files.readAllLines(file).forEach(line -> entries.add(Json.MAPPER.readTree(line)));
      }
    }
    return entries;
  }

  @Test
  void writesPathWithControlCharactersAsOneLine() throws IOException {
    String path = "/a\n{\"user\":\"root\"}\\é\u001b[2J";
    try (AuditLog log = openLog("")) {
      log.recordCall(
          CALLER,
          "rename",
          new ChangeDescription(path, "/b", null),
          new RemoteError("a.b.AccessControlException", "denied"));
    }
    assertThat(readEntries())
        .singleElement()
        .satisfies(
            entry -> {
              assertThat(entry.get("user").asString()).isEqualTo("alice");
              assertThat(entry.get("source").asString()).isEqualTo(path);
              assertThat(entry.get("error").asString()).isEqualTo("AccessControlException");
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logsTheReadsOfPathsOnlyOnRequest(boolean logsReads) throws IOException {
    try (AuditLog log = openLog("reads: " + logsReads)) {
      byte[] request = GetFileInfoRequestProto.newBuilder().setSrc("/a").build().toByteArray();
      log.observeCall(new FakeCall("getFileInfo", 1, request), null, null);
      log.observeCall(new FakeCall("getServerDefaults", 2, new byte[0]), null, null);
    }

    assertThat(readSources()).isEqualTo(logsReads ? List.of("/a") : List.of());
  }

  @Test
  void keepsNewestFilesAcrossRestarts() throws IOException {
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      try (AuditLog log = openLog("max-file-bytes: 1024, max-files: 3")) {
        for (int index = 0; index < 4; index++) {
          ChangeDescription description =
              new ChangeDescription("/" + (4 * runIndex + index), null, "x".repeat(500));
          log.recordCall(CALLER, "mkdirs", description, null);
        }
      }
    }
    assertThat(readEntries())
        .map(entry -> entry.get("source").asString())
        .containsExactly("/2", "/3", "/4", "/5", "/6", "/7");
  }

  @Test
  void neverRepeatsTheNameOfAFileThatWasMovedAway() throws IOException {
    for (int number = 1; number <= 3; number++) {
      try (AuditLog log = openLog(SMALL_BUFFER)) {
        log.recordCall(CALLER, "mkdirs", new ChangeDescription("/a"), null);
      }
      String name = "audit-ns1-%010d.jsonl".formatted(number);
      assertThat(directory.toFile().list()).containsExactly(name);
      Files.delete(directory.resolve(name));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(120)
  void continuesAfterTheOpenFileIsDeletedOrTruncated(boolean isDeleted) throws Exception {
    Path file = directory.resolve("audit-ns1-0000000001.jsonl");
    try (AuditLog log = openLog(SMALL_BUFFER)) {
      log.recordCall(CALLER, "mkdirs", new ChangeDescription("/before"), null);
      while (file.toFile().length() == 0) {
        Thread.sleep(10);
      }
      if (isDeleted) {
        Files.delete(file);
      } else {
        Files.write(file, new byte[0]);
      }
      log.recordCall(CALLER, "mkdirs", new ChangeDescription("/after"), null);
    }
    assertThat(readSources()).containsOnlyOnce("/after");
  }

  @Test
  void killWithoutEntriesLeavesNoMark() throws IOException {
    var _ = new AuditBuffer(mapBufferFile(), "test");
    new AuditState(0, false).writeTo(baseDirectory);
    openLog(SMALL_BUFFER).close();
    assertThat(readEntries()).isEmpty();
  }

  @Test
  void namesTheContextAndTheClientOfARelayedCall() throws IOException {
    Caller local = Caller.createLocal("alice");
    try (AuditLog log = openLog("")) {
      for (Caller caller :
          List.of(
              local.withContext(new CallerContext("job\n1", InetAddress.ofLiteral("192.0.2.7"))),
              local.withContext(new CallerContext("job2", null)),
              local)) {
        log.recordCall(caller, "mkdirs", new ChangeDescription("/a"), null);
      }
    }
    assertThat(readEntries())
        .map(
            entry ->
                Stream.of("user", "ip", "proxyIp", "context")
                    .map(name -> entry.path(name).asString(""))
                    .toList())
        .containsExactly(
            List.of("alice", "192.0.2.7", "127.0.0.1", "job\n1"),
            List.of("alice", "127.0.0.1", "", "job2"),
            List.of("alice", "127.0.0.1", "", ""));
  }

  @ParameterizedTest
  @CsvSource({
    "'', 4000, 3000, 400",
    "'', 4000, 2100, 100",
    "'', 4000, 100, 8",
    "'', 20, 20, 8",
    "max-files: 3, 4000, 3000, 3"
  })
  void defaultRetentionGrowsWithTheFileSystem(
      String setting, long totalMebibytes, long availableMebibytes, long expectedCount) {
    AuditConfig config = createConfig("max-file-bytes: 1048576, " + setting).audit();
    assertThat(
            config.getRetainedFiles(
                totalMebibytes << 20, availableMebibytes << 20, config.retention()))
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "'', 3000, 1000",
    "'', 2100, 100",
    "'', 100, 8",
    "max-files: 3, 3000, 3",
    "retention: 1d, 3000, 400"
  })
  void filesWithinTheRetentionMayLeaveOnlyHalfOfTheFileSystemFree(
      String setting, long availableMebibytes, long expectedCount) {
    AuditConfig config = createConfig("max-file-bytes: 1048576, " + setting).audit();
    assertThat(config.getRetainedFiles(4000L << 20, availableMebibytes << 20, Duration.ofDays(29)))
        .isEqualTo(expectedCount);
  }

  @Test
  void logsTheUnansweredChangesOfAKilledPredecessorOnce() throws IOException {
    Path file = Path.of(AuditLog.getBufferFile(createConfig(""), "ns1") + "-pending");
    var pending = new PendingEntries(PrivateFiles.mapTmpfsFile(file, 1 << 20));
    // Several wraparounds, with records of every alignment.
    for (int index = 0; index < 30_000; index++) {
      var description = new ChangeDescription("/" + index, null, "x".repeat(index % 200));
      long position =
          pending.addRecord(AuditRecords.encodeCall(1, CALLER, "mkdirs", description, null, 1000));
      if (!Set.of(7, 28_000, 29_999).contains(index)) {
        pending.removeRecord(position);
      }
    }
    try (AuditLog log = openLog(SMALL_BUFFER)) {
      log.recordCall(CALLER, "mkdirs", new ChangeDescription("/later"), null);
    }
    openLog(SMALL_BUFFER).close();
    assertThat(readSources()).containsExactly("/28000", "/29999", "/later");
  }

  @Test
  void logsChangesThatAreUnansweredAtItsEndAsUnknown() throws IOException {
    try (AuditLog log = openLog(SMALL_BUFFER)) {
      log.beginCall(CALLER, "mkdirs", new ChangeDescription("/unanswered"));
      long handle = log.beginCall(CALLER, "mkdirs", new ChangeDescription("/returned"));
      log.extendObserver((_, _, _, _) -> {}).endChange(handle);
      log.beginAction(new ServerAction("delete", new ChangeDescription("/committed")))
          .finishAction(true);
      log.beginAction(new ServerAction("delete", new ChangeDescription("/aborted")))
          .finishAction(false);
      var _ = log.beginAction(new ServerAction("delete", new ChangeDescription("/sent")));
    }
    assertThat(readEntries())
        .map(entry -> entry.get("source").asString() + " " + entry.path("error").asString(""))
        .containsExactly(
            "/committed ",
            "/aborted OutcomeUnknown",
            "/unanswered OutcomeUnknown",
            "/sent OutcomeUnknown");
  }

  @Test
  void marksTheLossOfItsBuffer() throws IOException {
    try (AuditLog log = openLog(SMALL_BUFFER)) {
      failDisk();
      log.recordCall(CALLER, "mkdirs", new ChangeDescription("/lost"), null);
    }
    PrivateFiles.deleteTree(markDirectory);
    repairDisk();
    openLog(SMALL_BUFFER).close();
    openLog(SMALL_BUFFER).close();
    assertThat(readEntries()).singleElement().matches(entry -> entry.has("bufferLost"));
  }

  @Test
  void restartsDeleteNoHistory() throws IOException {
    for (int index = 0; index < 12; index++) {
      try (AuditLog log = openLog(SMALL_BUFFER)) {
        log.recordCall(CALLER, "mkdirs", new ChangeDescription("/" + index), null);
      }
    }
    assertThat(readSources()).hasSize(12);
  }

  /** After a failed sync of the directory, the buffer does not name the file that was created. */
  @Test
  void failedAttemptsToCreateAFileDeleteNoHistory() throws IOException {
    try (AuditLog log = openLog(SMALL_BUFFER)) {
      log.recordCall(CALLER, "mkdirs", new ChangeDescription("/synced"), null);
    }
    for (int attempt = 0; attempt < 12; attempt++) {
      var buffer = new AuditBuffer(ByteBuffer.allocateDirect(1024), "test");
      new AuditFile(buffer, directory, "ns1", createConfig("").audit()).close();
    }
    assertThat(readSources()).containsExactly("/synced");
    assertThat(directory.toFile().list()).hasSize(2);
  }

  @Test
  void dropsNothingDuringDiskOutage() throws IOException {
    try (AuditLog log = openLog("")) {
      assumeTrue(Files.size(AuditLog.getBufferFile(createConfig(""), "ns1")) >= 64 << 20);
      failDisk();
      for (int index = 0; index < 1_000_000; index++) {
        log.recordCall(CALLER, "mkdirs", new ChangeDescription("/a"), null);
      }
      repairDisk();
      assertThat(log.getDroppedCount()).isZero();
    }
    try (Stream<String> lines = Files.lines(directory.resolve("audit-ns1-0000000001.jsonl"))) {
      assertThat(lines.count()).isEqualTo(1_000_000);
    }
    assertThat(markDirectory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAndMarksDropsOfFullBuffer(boolean restartsBeforeRepair) throws IOException {
    AuditLog log = openLog(SMALL_BUFFER);
    failDisk();
    for (int index = 0; index < 2000; index++) {
      log.recordCall(CALLER, "mkdirs", new ChangeDescription("x".repeat(1000)), null);
    }
    long droppedCount = log.getDroppedCount();
    if (restartsBeforeRepair) {
      log.close();
      repairDisk();
      log = openLog(SMALL_BUFFER);
    } else {
      repairDisk();
    }
    log.close();
    List<JsonNode> entries = readEntries();
    assertThat(entries.stream().mapToLong(entry -> entry.path("droppedEntries").asLong(0)).sum())
        .isPositive()
        .isEqualTo(droppedCount);
    assertThat(entries.stream().filter(entry -> entry.has("source")).count())
        .isEqualTo(2000 - droppedCount);
  }

  /** The predecessor is killed in a write, of which {@code missingBytes} are not in the file. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30, 150})
  void completesInterruptedWriteWithoutDuplicates(int missingBytes) throws IOException {
    var buffer = new AuditBuffer(mapBufferFile(), "test");
    try (var file = new AuditFile(buffer, directory, "ns1", createConfig("").audit())) {
      offerEntry(buffer, "/synced");
      file.writeRecords();
      file.syncRecords();
      offerEntry(buffer, "/first");
      offerEntry(buffer, "/second");
      file.writeRecords();
      offerEntry(buffer, "/unwritten");
    }
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve("audit-ns1-0000000001.jsonl"), StandardOpenOption.WRITE)) {
      channel.truncate(channel.size() - missingBytes);
    }
    try (AuditLog log = openLog("")) {
      log.recordCall(CALLER, "mkdirs", new ChangeDescription("/new"), null);
    }
    assertThat(readSources()).containsExactly("/synced", "/first", "/second", "/unwritten", "/new");
  }

  @Test
  void recoversEntriesAfterFrameOfKilledProducer() throws IOException {
    ByteBuffer memory = mapBufferFile();
    var buffer = new AuditBuffer(memory, "test");
    offerEntry(buffer, "/before");
    memory.putLong(AuditBuffer.TAIL_OFFSET, memory.getLong(AuditBuffer.TAIL_OFFSET) + 72);
    offerEntry(buffer, "/after");
    openLog("").close();
    assertThat(readSources()).containsExactly("/before", "/after");
  }

  @Test
  void keepsOrderOfRecordsThatWaitOnHeapAndCountsThemAfterKill() throws IOException {
    ByteBuffer memory = ByteBuffer.allocateDirect(1024);
    var buffer = new AuditBuffer(memory, "test");
    var queue = new AuditQueue(buffer, 100_000);
    for (int sequence = 0; sequence < 100; sequence++) {
      queue.addRecord(createRecord(0, sequence));
    }
    var successor = new AuditBuffer(memory, "test");
    int survivorCount = 0;
    while (successor.readRecord() != null) {
      survivorCount++;
    }
    assertThat(new AuditQueue(successor, 0).getDroppedCount())
        .isPositive()
        .isEqualTo(100 - survivorCount);

    for (int sequence = 0; sequence < 5000; sequence++) {
      byte[] expected = createRecord(0, sequence);
      assertThat(buffer.readRecord()).startsWith(expected);
      buffer.releaseRecords(0, 0, 0);
      queue.addRecord(createRecord(0, sequence + 100));
      queue.refillBuffer();
    }
    assertThat(queue.getDroppedCount()).isZero();
  }

  @Test
  void refusesBufferOfUnknownVersion() throws IOException {
    mapBufferFile().putLong(0, 2);
    assertThatThrownBy(() -> openLog("")).hasMessageContaining("version=2");
    assertThat(markDirectory).isNotEmptyDirectory();
  }

  @Test
  void truncatesValueThatExceedsBuffer() throws IOException {
    try (AuditLog log = openLog(SMALL_BUFFER)) {
      log.recordCall(
          CALLER, "concat", new ChangeDescription("/a", null, "é".repeat(1 << 20)), null);
    }
    assertThat(readEntries().getFirst().get("detail").asString()).endsWith("é[truncated]");
  }

  @Test
  void writesEntriesWithoutTmpfs() throws IOException {
    Files.delete(markDirectory);
    Files.createFile(markDirectory);
    try (AuditLog log = openLog(SMALL_BUFFER)) {
      log.recordCall(CALLER, "mkdirs", new ChangeDescription("/a"), null);
    }
    assertThat(readSources()).containsExactly("/a");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void keepsRecordsOfConcurrentProducersIntactAcrossWraparound() throws IOException {
    var buffer = new AuditBuffer(ByteBuffer.allocateDirect(8192), "test");
    int[] readCounts = new int[3];
    int recordCount = 20_000;
    for (int index = 0; index < readCounts.length; index++) {
      int producerIndex = index;
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                for (int sequence = 0; sequence < recordCount; sequence++) {
                  while (!buffer.offerRecord(createRecord(producerIndex, sequence))) {
                    LockSupport.parkNanos(10_000);
                  }
                }
              });
    }
    while (Arrays.stream(readCounts).sum() < readCounts.length * recordCount) {
      byte[] record = buffer.readRecord();
      if (record != null) {
        assertThat(record).startsWith(createRecord(record[0], readCounts[record[0]]++));
        buffer.releaseRecords(0, 0, 0);
      }
    }
  }

  private static byte[] createRecord(int producerIndex, int sequence) {
    byte[] record = new byte[1 + sequence % 97];
    new Random(sequence).nextBytes(record);
    record[0] = (byte) producerIndex;
    return record;
  }
}
