package io.qjfs.faulttests.contents;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.faulttests.timeline.CallKind;
import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FilterFileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.junit.jupiter.api.Test;

class ContentRecorderTest {
  private final ContentRecorder recorder = new ContentRecorder((_, _, _) -> {});
  private final ContentHistory file = new ContentHistory("/file", Content.EMPTY);

  @Test
  void failedReadIsViolationOnlyAfterLastFault() {
    FileSystem fileSystem = createFailingFileSystem(new IOException("No holder answers"));
    recorder.verifyFile(CallKind.READ, fileSystem, file);
    assertThat(recorder.createReport().failedCalls()).isEqualTo(1);
    assertThat(recorder.createReport().violationCount()).isZero();

    recorder.verifyDurability(fileSystem, file);
    assertThat(recorder.createReport().violationCount()).isEqualTo(1);
  }

  @Test
  void missingFileIsViolation() {
    recorder.verifyFile(CallKind.READ, createFailingFileSystem(new FileNotFoundException()), file);
    assertThat(recorder.createReport().violationCount()).isEqualTo(1);
  }

  @Test
  void uncheckedExceptionIsViolationUnlessFileIsBeingRemoved() {
    FileSystem fileSystem =
        createFileSystem(
            () -> {
              throw new IllegalStateException("The client is inconsistent");
            });
    recorder.verifyFile(CallKind.READ, fileSystem, file);
    assertThat(recorder.createReport().violationCount()).isEqualTo(1);

    file.recordRemoval("delete");
    recorder.verifyFile(CallKind.READ, fileSystem, file);
    assertThat(recorder.createReport().violationCount()).isEqualTo(1);
    assertThat(recorder.createReport().operationCounts())
        .containsEntry("readDuringRemoval:IllegalStateException", 1L);
  }

  private static FileSystem createFailingFileSystem(IOException exception) {
    return createFileSystem(
        () -> {
          throw exception;
        });
  }

  private static FileSystem createFileSystem(CallableRaisingIOE<FSDataInputStream> opener) {
    return new FilterFileSystem() {
      @Override
      public FSDataInputStream open(Path path) throws IOException {
        return opener.apply();
      }
    };
  }
}
