package io.qjfs.namespace.lease;

import static io.qjfs.namespace.NamespaceFixture.ALICE;
import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.NamespaceFixture;
import io.qjfs.protocol.wire.ErrorType;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call renews the caller's lease only if it opens a file. The hard limit is 1200 seconds. */
class LeaseRenewalTest {
  @AutoClose private final NamespaceFixture namespace = new NamespaceFixture();

  @BeforeEach
  void createFilesAndApproachHardLimit() throws Exception {
    namespace.writeFile(ALICE, "/closed");
    namespace.createFile(ALICE, "/open");
    namespace.advanceSeconds(1100);
  }

  @Test
  void refusedAppendDoesNotRenewLease() throws Exception {
    assertRefusedWithoutRenewal(ErrorType.ALREADY_BEING_CREATED, () -> appendFile("/open"));
  }

  @Test
  void refusedCreateDoesNotRenewLease() throws Exception {
    assertRefusedWithoutRenewal(
        ErrorType.FILE_ALREADY_EXISTS, () -> namespace.createFile(ALICE, "/closed"));
  }

  @Test
  void successfulAppendRenewsLease() throws Exception {
    appendFile("/closed");
    assertLeaseRenewed();
  }

  @Test
  void successfulCreateRenewsLease() throws Exception {
    namespace.createFile(ALICE, "/new");
    assertLeaseRenewed();
  }

  private byte[] appendFile(String path) throws Exception {
    return namespace.callMethod(ALICE, "append", "src: '%s' clientName: 'alice'", path);
  }

  private void assertRefusedWithoutRenewal(ErrorType expected, Callable<?> call) throws Exception {
    NamespaceFixture.assertError(expected, call);
    namespace.advanceSeconds(120);
    assertThat(namespace.isClosed("/open")).as("closed after the hard limit").isTrue();
  }

  private void assertLeaseRenewed() throws Exception {
    namespace.advanceSeconds(1100);
    assertThat(namespace.isClosed("/open")).isFalse();
  }
}
