package io.qjfs.namespace.attribute;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InodeExtensionTest {
  @Test
  void aclsThatShareACacheSlotKeepTheirOwnEntries() {
    IntStream.range(0, 20_000)
        .parallel()
        .mapToObj(
            index -> List.of(new AclEntry(false, AclEntry.EntryType.GROUP, "g" + index / 2, 5)))
        .forEach(
            entries -> {
              byte[] encoded = InodeExtension.EMPTY.withAclEntries(entries).toBytes();
              assertThat(InodeExtension.decodeAclEntries(encoded)).isEqualTo(entries);
            });
  }
}
