package io.qjfs.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterIdentityTest {
  @Test
  void eachFormatHasItsOwnStorageIdentityOnceItHasAJournalId() {
    var formatted = new ClusterIdentity(JournalId.createUnassigned(0, 1), null);
    assertThat(formatted.findStorageIdentity("genomics")).isEmpty();

    Random random = new Random(1);
    List<StorageIdentity> identities =
        Stream.generate(() -> formatted.withJournalId(formatted.journalId().assignNonce(random)))
            .limit(2)
            .map(identity -> identity.findStorageIdentity("genomics").orElseThrow())
            .toList();
    assertThat(identities).extracting(StorageIdentity::clusterId).doesNotHaveDuplicates();
    assertThat(identities).extracting(StorageIdentity::blockPoolId).doesNotHaveDuplicates();
  }
}
