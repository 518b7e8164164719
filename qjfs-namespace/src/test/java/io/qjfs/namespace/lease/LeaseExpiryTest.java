package io.qjfs.namespace.lease;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static io.qjfs.namespace.NamespaceFixture.BOB;
import static io.qjfs.protocol.wire.ErrorType.ALREADY_BEING_CREATED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.store.inode.Inode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LeaseExpiryTest {
  private static final int FILE_COUNT = 6000;

  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @Test
  void onlyItsUserRenewsALease() throws Exception {
    String append = "src: '/file' clientName: 'bob'";
    namespace.createFile(ALICE, "/file");
    namespace.advanceSeconds(70);
    namespace.callMethod(ALICE, "renewLease", "clientName: 'alice'");
    namespace.assertError(ALREADY_BEING_CREATED, BOB, "append", append);

    namespace.advanceSeconds(70);
    namespace.callMethod(BOB, "renewLease", "clientName: 'alice'");
    namespace.callMethod(BOB, "append", append);
  }

  @Test
  void renewalIgnoresTheAddressAndCoversALeaseWithoutAUser() {
    var timers = new LeaseTimers();
    for (String host : new String[] {"alice@REALM@127.0.0.1", "127.0.0.1"}) {
      LeaseHolder holder = createHolder(host);
      assertThat(timers.isExpired(holder, Duration.ZERO)).isFalse();
      timers.advanceTime(1);
      assertThat(timers.isExpired(holder, Duration.ZERO)).isTrue();
      timers.renewLease(createHolder("alice@REALM@127.0.0.2"));
      assertThat(timers.isExpired(holder, Duration.ZERO)).isFalse();
    }
  }

  @Test
  void manyLeasesExpireWithinOneScanInterval() throws Exception {
    for (int index = 0; index < FILE_COUNT; index++) {
      namespace.createFile(ALICE, "/" + index);
    }
    expireLeases();
    assertThat(namespace.getView().getOpenFileCount()).isZero();
  }

  @Test
  void unfinishedBlockRecoveriesDelayFurtherExpiries() throws Exception {
    for (int index = 0; index < FILE_COUNT; index++) {
      namespace.createFile(ALICE, "/" + index);
      namespace.addBlock(ALICE, "/" + index, null, 1);
    }
    expireLeases();
    var recoveryCount = new AtomicInteger();
    namespace
        .getView()
        .forEachOpenFile(
            new Inode(),
            file -> recoveryCount.addAndGet(LeaseRecovery.isUnderRecovery(file) ? 1 : 0) >= 0);
    assertThat(recoveryCount).hasValueBetween(2000, 3000);
  }

  /** Passes the hard limit, and then runs the periodic task for a twelfth of a scan interval. */
  private void expireLeases() throws Exception {
    namespace.advanceSeconds(10);
    namespace.runBackgroundChanges(Duration.ofMinutes(21).toMillis(), 0);
    for (int runCount = 0; runCount < 100; runCount++) {
      namespace.runBackgroundChanges(5, 0);
    }
  }

  private static LeaseHolder createHolder(String host) {
    return new LeaseHolder("client".getBytes(UTF_8), host.getBytes(UTF_8));
  }
}
