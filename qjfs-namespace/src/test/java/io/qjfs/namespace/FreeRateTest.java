package io.qjfs.namespace;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreeRateTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @ParameterizedTest(name = "editCount={0}")
  @CsvSource({"0, 8", "500, 3", "1000000, 2"})
  void sliceSizeFollowsEditRate(long editCount, int expectedSliceCount) throws Exception {
    for (int index = 0; index < 30; index++) {
      namespace.makeDirectory(ALICE, "/tree/" + index + "/d".repeat(99), 0777);
    }
    namespace.callMethod(ALICE, "delete", "src: '/tree' recursive: true");

    int sliceCount = 0;
    for (; namespace.getView().hasDetachedDirectories(); sliceCount++) {
      namespace.runBackgroundChanges(5, editCount);
    }
    assertThat(sliceCount).isEqualTo(expectedSliceCount);
  }
}
