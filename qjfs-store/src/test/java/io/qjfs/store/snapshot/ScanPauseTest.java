package io.qjfs.store.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.qjfs.store.NamespaceStore;
import io.qjfs.store.StoreFixtures;
import io.qjfs.store.inode.BlockListener;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ScanPauseTest {
  @AutoClose
  private final NamespaceStore store =
      NamespaceStore.createEmpty(
          StoreFixtures.MEMORY_LIMIT_BYTES, BlockListener.NONE, StoreFixtures.DIRECTORY_ATTRIBUTES);

  @Test
  void scanContinuesAfterThePause() throws Exception {
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      Future<Long> digest = startPausedScan(snapshot);
      store.pauseScans(Duration.ZERO);
      assertThat(digest.get()).isEqualTo(snapshot.getDigest());
    }
  }

  @Test
  void closingTheSnapshotEndsAPausedScan() throws Exception {
    Future<Long> digest;
    try (NamespaceSnapshot snapshot = store.pinSnapshot()) {
      digest = startPausedScan(snapshot);
    }
    assertThatThrownBy(digest::get).hasMessageContaining("Snapshot is closed");
  }

  private Future<Long> startPausedScan(NamespaceSnapshot snapshot) throws InterruptedException {
    store.pauseScans(Duration.ofHours(1));
    var scan = new FutureTask<>(() -> snapshot.writeChunks((_, _) -> {}, 1));
    Thread thread = Thread.ofPlatform().daemon().start(scan);
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      assertThat(scan).isNotDone();
      Thread.sleep(1);
    }
    return scan;
  }
}
