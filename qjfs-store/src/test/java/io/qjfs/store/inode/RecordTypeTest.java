package io.qjfs.store.inode;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.common.FeatureLevel;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RecordTypeTest {
  @Test
  void codesAreUnique() {
    assertThat(RecordType.values()).extracting(RecordType::getCode).doesNotHaveDuplicates();
  }

  /** Stored data has these codes, and any other needs a higher level. */
  @Test
  void baseLevelHasExactlyTheCodesOfRelease030() {
    assertThat(Arrays.stream(RecordType.values()))
        .filteredOn(type -> type.getMinLevel() == FeatureLevel.BASE)
        .extracting(type -> type + "=" + type.getCode())
        .containsExactly(
            "SETTING=0",
            "DELEGATION_TOKEN=1",
            "NODE_ADDRESS=2",
            "CORRUPT_REPLICA=40",
            "DELETED_REPLICA=41",
            "NODE_PROCESS=42",
            "BLOCK_PROCESSES=43",
            "BLOCK_KEYS=60",
            "TOKEN_REVOCATION=61",
            "TRASH_CLOCK=70");
  }
}
