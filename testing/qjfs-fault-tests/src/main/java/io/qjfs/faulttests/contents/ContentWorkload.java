package io.qjfs.faulttests.contents;

import io.qjfs.faulttests.timeline.CallKind;
import io.qjfs.faulttests.timeline.CallListener;
import io.qjfs.faulttests.workload.ClusterEndpoints;
import io.qjfs.harness.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.util.StringUtils;
import org.apache.hadoop.util.functional.InvocationRaisingIOE;
import tools.jackson.databind.json.JsonMapper;

/** Stock clients that write files on DataNodes, while others read them and check every byte. */
public final class ContentWorkload implements AutoCloseable {
  private static final Duration READ_DELAY = Duration.ofMillis(50);

  private record ManifestEntry(String path, Content content) {}

  private final ContentOptions options;
  private final ContentRecorder recorder;
  private final List<ContentWriter> writers = new ArrayList<>();
  private final List<CompletableFuture<Void>> tasks = new ArrayList<>();
  private volatile boolean isFinishing;

  /** Verifies the files of the manifest and starts the clients. */
  public ContentWorkload(
      ClusterEndpoints endpoints, ContentOptions options, long seed, CallListener observer)
      throws IOException {
    if (options.manifestFile != null && options.writerCount < 1) {
      throw new IllegalArgumentException("--manifest needs --writers");
    }
    this.options = options;
    recorder = new ContentRecorder(observer);
    var random = new SplittableRandom(seed);
    for (int index = 0; index < options.writerCount; index++) {
      String directory = "/fault-test/contents-" + UUID.randomUUID();
      writers.add(new ContentWriter(endpoints, recorder, options, random.split(), directory));
    }
    adoptFiles();
    for (ContentWriter writer : writers) {
      startTask(
          () -> {
            while (!isFinishing) {
              writer.runOperation();
            }
            writer.verifyFiles();
          });
      startReader(CallKind.READ, endpoints, writer, random.split());
      startReader(CallKind.STANDBY_READ, endpoints.enableStandbyReads(), writer, random.split());
    }
  }

  public ContentReport getReport() {
    return recorder.createReport();
  }

  /** Stops the clients, reads every file once more and writes the manifest. */
  public ContentReport finishAndCheck() {
    isFinishing = true;
    tasks.forEach(CompletableFuture::join);
    if (options.manifestFile != null) {
      JsonMapper.shared()
          .writeValue(
              options.manifestFile,
              writers.stream()
                  .flatMap(writer -> writer.getReadableFiles().stream())
                  .map(file -> new ManifestEntry(file.getPath(), file.getContent()))
                  .toList());
    }
    return getReport();
  }

  @Override
  public void close() throws IOException {
    isFinishing = true;
    for (ContentWriter writer : writers) {
      writer.close();
    }
  }

  private void adoptFiles() {
    if (options.manifestFile == null || Files.notExists(options.manifestFile)) {
      return;
    }
    ManifestEntry[] entries =
        JsonMapper.shared().readValue(options.manifestFile, ManifestEntry[].class);
    for (int index = 0; index < entries.length; index++) {
      writers
          .get(index % writers.size())
          .adoptFile(new ContentHistory(entries[index].path(), entries[index].content()));
    }
  }

  /** Half of the reads are of the file that the writer is changing. */
  private void startReader(
      CallKind kind, ClusterEndpoints endpoints, ContentWriter writer, RandomGenerator random) {
    startTask(
        () -> {
          try (FileSystem fileSystem = endpoints.openFileSystem()) {
            while (!isFinishing) {
              List<ContentHistory> files = writer.getReadableFiles();
              if (!files.isEmpty()) {
                int index = random.nextBoolean() ? files.size() - 1 : random.nextInt(files.size());
                recorder.verifyFile(kind, fileSystem, files.get(index));
              }
              Polling.sleepFor(READ_DELAY);
            }
          }
        });
  }

  private void startTask(InvocationRaisingIOE task) {
    Runnable checkedTask =
        () -> {
          try {
            task.apply();
          } catch (IOException | RuntimeException e) {
            recorder.addViolation(
                "A client stopped with an exception: " + StringUtils.stringifyException(e));
          }
        };
    tasks.add(CompletableFuture.runAsync(checkedTask, Thread.ofPlatform().daemon()::start));
  }
}
