// Times checkpoint I/O, and a journal-like 4 KiB write + fdatasync beside it; see
// journal/checkpoint-io.md.
//   java -cp CLASSPATH CheckpointBenchmark.java EMPTY_DIRECTORY SIZE_MIB product|alternatives
import com.sun.nio.file.ExtendedOpenOption;
import io.qjfs.checkpoint.CheckpointRepository;
import io.qjfs.checkpoint.CheckpointTransfer;
import io.qjfs.checkpoint.ProgressListener;
import io.qjfs.common.PrivateFiles;
import io.qjfs.common.admin.AdminClient;
import io.qjfs.common.admin.AdminServer;
import io.qjfs.common.tls.CertificateAuthority;

final ByteBuffer content = ByteBuffer.allocateDirect(5 << 20).alignedSlice(4096);
FileChannel journal;
Path directory;
long sizeBytes;

void main(String[] arguments) throws Exception {
  directory = Files.createDirectories(Path.of(arguments[0]));
  sizeBytes = Long.parseLong(arguments[1]) << 20;
  new Random(1).longs(1 << 19).forEach(content::putLong);
  journal =
      FileChannel.open(
          directory.resolve("journal"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  journal.write(ByteBuffer.allocate(32 << 20));
  journal.force(true);
  measureTask("idle", 0, () -> Thread.sleep(1000));
  if (arguments[2].equals("product")) {
    measureProduct();
  } else {
    measureAlternatives();
  }
}

interface Task {
  void run() throws Exception;
}

void measureTask(String name, long bytes, Task task) throws Exception {
  AtomicBoolean stopped = new AtomicBoolean();
  FutureTask<List<Long>> probe =
      new FutureTask<>(
          () -> {
            List<Long> nanos = new ArrayList<>();
            ByteBuffer block = ByteBuffer.allocateDirect(4096);
            for (long offset = 0; !stopped.get(); offset += 4096, Thread.sleep(0, 500_000)) {
              long start = System.nanoTime();
              journal.write(block.clear(), offset % (32 << 20));
              journal.force(false);
              // Adds the samples that a slow sync has displaced.
              for (long value = System.nanoTime() - start; value > 0; value -= 1_000_000) {
                nanos.add(value);
              }
            }
            return nanos.stream().sorted().toList();
          });
  new Thread(probe).start();
  long start = System.nanoTime();
  task.run();
  double elapsedNanos = System.nanoTime() - start;
  stopped.set(true);
  List<Long> nanos = probe.get();
  IO.println(
      "%-14s %.2f GB/s, sync p50 %.2f p99 %.2f max %.1f ms"
          .formatted(
              name,
              bytes / elapsedNanos,
              nanos.get(nanos.size() / 2) / 1e6,
              nanos.get(nanos.size() * 99 / 100) / 1e6,
              nanos.getLast() / 1e6));
}

void waitForDiscard() throws Exception {
  PrivateFiles.syncDirectory(directory);
  Thread.sleep(700);
}

void measureProduct() throws Exception {
  var source = CheckpointRepository.open(directory.resolve("source"), "cluster");
  var target = CheckpointRepository.open(directory.resolve("target"), "cluster");
  measureTask(
      "write",
      sizeBytes,
      () -> {
        try (var writer = source.createWriter(1)) {
          try (var threads = Executors.newFixedThreadPool(4)) {
            for (long index = 0; index < sizeBytes >> 21; index++) {
              threads.submit(
                  () -> {
                    writer.acceptChunk(1, content.slice(0, (2 << 20) - 9));
                    return null;
                  });
            }
          }
          writer.commit(0);
        }
      });
  measureTask("read", sizeBytes, () -> source.verifyCheckpoint(1));
  var identity = CertificateAuthority.generate("cluster").issueIdentity("ns1");
  try (var server =
      AdminServer.start(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), identity)) {
    new CheckpointTransfer(source, new AdminClient(identity)).addHandlers(server, 1);
    var transfer = new CheckpointTransfer(target, new AdminClient(identity));
    measureTask(
        "download",
        sizeBytes,
        () -> transfer.downloadCheckpoint(server.getAddress(), 1, ProgressListener.NONE));
  }
  source.createWriter(2).commit(0);
  measureTask(
      "paced deletion",
      0,
      () -> {
        source.retainLatest(1);
        waitForDiscard();
      });
  measureTask(
      "unlink",
      0,
      () -> {
        Files.delete(target.getPath(1));
        waitForDiscard();
      });
}

void measureAlternatives() throws Exception {
  Path file = directory.resolve("file");
  for (String mode :
      "sync-at-end sync-8192 sync-2048 direct-4096 direct-1024 direct-256".split(" ")) {
    boolean direct = mode.startsWith("direct");
    long unitBytes = mode.endsWith("end") ? sizeBytes : Long.parseLong(mode.split("-")[1]) << 10;
    measureTask(
        mode,
        sizeBytes,
        () -> {
          OpenOption option = direct ? ExtendedOpenOption.DIRECT : StandardOpenOption.WRITE;
          try (var channel =
              FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, option)) {
            for (long offset = 0; offset < sizeBytes; ) {
              offset += channel.write(content.slice(0, direct ? (int) unitBytes : 1 << 20), offset);
              if (offset % (direct ? sizeBytes : unitBytes) == 0) {
                channel.force(false);
              }
            }
          }
        });
    Files.delete(file);
    waitForDiscard();
  }
}
