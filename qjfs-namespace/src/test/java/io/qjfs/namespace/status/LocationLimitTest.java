package io.qjfs.namespace.status;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BLOCK_SIZE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.namespace.NamespaceFixture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LocationLimitTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void oversizedLocationsFailWithAnErrorAndARangeSucceeds() throws Exception {
    namespace.writeFile(
        ALICE, "/file", LongStream.generate(() -> BLOCK_SIZE).limit(2000).toArray());
    namespace.blocks.replicaNodeKeys =
        LongStream.range(Long.MIN_VALUE, Long.MIN_VALUE + 512).toArray();

    assertThatThrownBy(
            () ->
                namespace.callMethod(
                    ALICE, "getListing", "src: '/' startAfter: '' needLocation: true"))
        .hasMessageContaining("exceed maxBytes=33554432");
    assertThat(namespace.getLocations("/file", 0, 10 * BLOCK_SIZE).getBlocksCount()).isEqualTo(10);
  }
}
