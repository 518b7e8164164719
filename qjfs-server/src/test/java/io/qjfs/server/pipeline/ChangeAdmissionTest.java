package io.qjfs.server.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.ChangeMethod;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.protocol.FakeCall;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RetryTable;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.InodeAttributes;
import io.qjfs.store.inode.NamespaceView;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pipeline applies the memory limits, also to a method that knows nothing of them. */
class ChangeAdmissionTest {
  private static final byte[] NO_BYTES = {};

  @AutoClose private final PipelineFixture active = new PipelineFixture();
  private int nextCallId;

  /** Adds an open file whose extension is the request, or fails with a long error without one. */
  private record AddFileChange(byte[] extension) implements Change {
    @Override
    public byte[] plan(CallContext context, long timeMillis, EditBuilder edit) throws RemoteError {
      if (extension.length == 0) {
        throw new RemoteError(ErrorType.IO, "e".repeat(1900));
      }
      long inodeId = context.getView().getLastInodeId() + 1;
      byte[] name = ByteBuffer.allocate(Long.BYTES).putLong(inodeId).array();
      var attributes = new InodeAttributes("alice", "staff", 0644, 1, 1);
      edit.addFile(
          NamespaceView.ROOT_DIRECTORY, name, inodeId, attributes, 0, extension, name, NO_BYTES);
      return NO_BYTES;
    }

    @Override
    public ChangeDescription getDescription() {
      return new ChangeDescription("addFile");
    }
  }

  @BeforeEach
  void registerMethod() {
    active.methods.register(
        Protocols.CLIENT, "addFile", new ChangeMethod((_, request) -> new AddFileChange(request)));
    active.becomeActive(1);
  }

  @Test
  void editAboveTheLimitIsNotJournaled() {
    assertThat(addFile(2 << 20).error).hasMessageContaining("open files of user=alice");
    assertThat(active.appendedBatches.getLast().payload().capacity()).isLessThan(1000);
    assertThat(addFile(1000).reply).isEmpty();
  }

  @Test
  void newClientIsRefusedOnceItsUserHasMostClientRecords() {
    addClients(new FakeCall("addFile", 0, NO_BYTES).getCaller().user(), 94);
    assertThat(addFile(1).error).hasMessageContaining("client IDs of user=");
    assertThat(active.state.getStore().getLatestView().getOpenFileCount()).isZero();
  }

  @Test
  void clientRecordsOfAnotherUserDoNotRefuseANewClient() {
    addClients("another user", 94);
    assertThat(addFile(1).reply).isEmpty();
  }

  @Test
  void longErrorsAreTruncatedBeforeTheyDisplaceOtherOutcomes() {
    assertThat(addFile(0).error.getMessage()).hasSize(1900);
    RetryTable table = active.state.getRetryTable();
    for (int callId = 0; callId < 40; callId++) {
      table.recordOutcome(ClientKey.of(0, 0, "bob"), callId, ByteBuffer.allocate(1900), 0, 1900);
    }
    assertThat(addFile(0).error.getMessage()).hasSizeBetween(200, 256);
  }

  @Test
  void changeWaitsWhileTheAuditLogIsCongested() {
    active.isObserverCongested = true;
    active.sendCall(new FakeCall("addFile", nextCallId++, new byte[1]));
    active.runTimers();
    assertThat(active.appendedBatches).isEmpty();
    active.isObserverCongested = false;
    active.runTimers();
    assertThat(active.appendedBatches).hasSize(1);
  }

  @Test
  void changeWaitsForTheAuditLogOnlyBriefly() {
    active.isObserverCongested = true;
    active.sendCall(new FakeCall("addFile", nextCallId++, new byte[1]));
    active.timeNanos += TimeUnit.MILLISECONDS.toNanos(250);
    active.runTimers();
    assertThat(active.appendedBatches).hasSize(1);
  }

  private void addClients(String user, int clientCount) {
    RetryTable table = active.state.getRetryTable();
    for (int index = 0; index < clientCount; index++) {
      table.recordOutcome(ClientKey.of(0, index, user), 0, ByteBuffer.wrap(NO_BYTES), 0, 0);
    }
  }

  private FakeCall addFile(int extensionBytes) {
    FakeCall call =
        active.sendCall(new FakeCall("addFile", nextCallId++, new byte[extensionBytes]));
    active.commitAppendedBatches();
    return call;
  }
}
