package io.qjfs.faulttests.contents;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FileHistoryTest {
  private final ContentHistory file =
      new ContentHistory("/file", Content.EMPTY.appendSegment(new Content.Segment(1, 1000)));

  @Test
  void readNeedsOnlyTheBytesAcknowledgedBeforeItsStart() {
    file.recordWrite(new Content.Segment(2, 500));
    int unacknowledgedIndex = file.getVersionIndex();
    file.recordAcknowledgement("hsync");

    assertThat(file.checkRead(unacknowledgedIndex, copyBytes(999))).isPresent();
    assertThat(file.checkRead(unacknowledgedIndex, copyBytes(1203))).isEmpty();
    assertThat(file.checkRead(file.getVersionIndex(), copyBytes(1499))).isPresent();
    assertThat(file.checkRead(file.getVersionIndex(), copyBytes(1500))).isEmpty();
  }

  @Test
  void rejectsChangedAndUnwrittenBytes() {
    byte[] bytes = copyBytes(1000);
    bytes[700] ^= 1;

    assertThat(file.checkRead(0, bytes)).get().asString().contains("firstDifference=700");
    assertThat(file.checkRead(0, copyBytes(1001))).isPresent();
  }

  @Test
  void rejectsTruncatedBytesOnceTruncateHasReturned() {
    byte[] originalBytes = copyBytes(1000);
    file.recordRemoval("truncate");
    file.recordTruncation(401);
    int truncatedIndex = file.getVersionIndex();
    file.recordWrite(new Content.Segment(2, 599));

    assertThat(file.checkRead(0, originalBytes)).isEmpty();
    assertThat(file.checkRead(truncatedIndex, Arrays.copyOf(originalBytes, 401))).isEmpty();
    assertThat(file.checkRead(truncatedIndex, originalBytes)).isPresent();
  }

  @Test
  void recoveryFixesALengthBetweenAcknowledgedAndWritten() {
    file.recordWrite(new Content.Segment(2, 500));

    assertThat(file.recordClosedLength(1200)).isEmpty();
    assertThat(file.checkRead(file.getVersionIndex(), copyBytes(1199))).isPresent();
    assertThat(file.recordClosedLength(1201)).isPresent();
    assertThat(file.recordClosedLength(1199)).isPresent();
  }

  private byte[] copyBytes(int length) {
    return Arrays.copyOf(file.getContent().generateBytes(), length);
  }
}
