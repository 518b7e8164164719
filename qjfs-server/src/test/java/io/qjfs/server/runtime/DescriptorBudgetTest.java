package io.qjfs.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorBudgetTest {
  @ParameterizedTest
  @CsvSource({",2000,4000", "5000,5000,1000", "65536,5250,750"})
  void portsShareTheUnreservedDescriptors(
      @Nullable Integer configuredCount, int storageCount, int clientCount) {
    var budget = new DescriptorBudget(1216 + 6000, Optional.ofNullable(configuredCount));

    assertThat(budget.getStorageLimits().maxConnections()).isEqualTo(storageCount);
    assertThat(budget.getClientLimits().maxConnections()).isEqualTo(clientCount);
  }
}
