package io.qjfs.namespace.directory;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreeRateTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @ParameterizedTest(name = "elapsedMillis={0}, editCount={1}")
  @CsvSource({"5, 0, 8", "5, 500, 3", "5, 1000000, 2", "200, 1, 3", "200, 2, 8"})
  void sliceSizeFollowsEditRate(long elapsedMillis, long editCount, int expectedSliceCount)
      throws Exception {
    for (int index = 0; index < 30; index++) {
      namespace.makeDirectory(ALICE, "/tree/" + index + "/d".repeat(99), 0777);
    }
    namespace.callMethod(ALICE, "delete", "src: '/tree' recursive: true");

    int sliceCount = 0;
    for (; namespace.getView().hasDetachedDirectories(); sliceCount++) {
      namespace.runBackgroundChanges(elapsedMillis, editCount);
    }
    assertThat(sliceCount).isEqualTo(expectedSliceCount);
  }
}
