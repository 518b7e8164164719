package io.qjfs.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.qjfs.common.StripeLayout.Codec;
import org.junit.jupiter.api.Test;

class StripeLayoutTest {
  @Test
  void systemPoliciesKeepTheirIdsNamesAndStoredCodes() {
    assertThat(StripeLayout.SYSTEM_LAYOUTS)
        .map(
            layout ->
                "%d %s %x"
                    .formatted(
                        layout.getSystemPolicyId(), layout.getPolicyName(), layout.getCode()))
        .containsExactly(
            "1 RS-6-3-1024k 8a63",
            "2 RS-3-2-1024k 8a32",
            "3 RS-LEGACY-6-3-1024k 9a63",
            "4 XOR-2-1-1024k aa21",
            "5 RS-10-4-1024k 8aa4");
  }

  @Test
  void everyCodeIsRefusedOrRoundTrips() {
    int layoutCount = 0;
    for (int code = 0; code <= 0xffff; code++) {
      try {
        assertThat(StripeLayout.fromCode(code).getCode()).isEqualTo(code);
        assertThat(StripeLayout.isStriped(code)).isTrue();
        layoutCount++;
      } catch (IllegalArgumentException e) {
        assertThat(e).hasMessageContaining("=");
      }
    }
    // 13 cell sizes, with 120 pairs of units for each Reed-Solomon codec and 15 for xor.
    assertThat(layoutCount).isEqualTo(13 * (2 * 120 + 15));
    assertThatIllegalArgumentException().isThrownBy(() -> new StripeLayout(Codec.RS, 3, 2, 3072));
  }

  @Test
  void lengthsAgreeWithDistributingEachByte() {
    var layout = new StripeLayout(Codec.RS, 3, 2, 1024);
    long[] dataLengths = new long[3];
    for (int groupLength = 1; groupLength < 8000; groupLength++) {
      dataLengths[(groupLength - 1) / 1024 % 3]++;
      for (int index = 0; index < 5; index++) {
        assertThat(layout.getInternalBlockLength(groupLength, index))
            .isEqualTo(dataLengths[index < 3 ? index : 0]);
      }
      assertThat(layout.computeSpaceConsumed(groupLength))
          .isEqualTo(groupLength + 2 * dataLengths[0]);
      assertThat(layout.countDataBlocks(groupLength))
          .isEqualTo(1 + Long.signum(dataLengths[1]) + Long.signum(dataLengths[2]));
    }
  }
}
