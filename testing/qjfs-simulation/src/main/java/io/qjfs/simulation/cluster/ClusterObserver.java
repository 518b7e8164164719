package io.qjfs.simulation.cluster;

import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import java.nio.ByteBuffer;

/** Sees every protocol step. An invariant throws {@link AssertionError} when it is violated. */
public interface ClusterObserver {
  /** A journal server or client is sending a message. */
  default void onMessage(JournalConnection connection, Message message) {}

  /** A writer has stepped down, and states that it sent nothing after {@code lastSentTxid}. */
  default void onStepDown(long epoch, long lastSentTxid) {}

  /** A namespace server has passed a batch to its journal client. */
  default void onAppend(long epoch, long firstTxid, long lastTxid, ByteBuffer payload) {}

  /** A writer has reported a commit: of its own batches, or of its epoch-start record. */
  default void onCommit(NamespaceNode writer, LogPosition position) {}

  /** Every server that takes part in the next forced claim has lost all incarnations but 0. */
  default void onIncarnationsForgotten() {}

  /** A journal client has delivered a tailed batch. */
  default void onEdits(NamespaceNode reader, Batch batch) {}

  /** A namespace server has requested a confirm round. */
  default void onConfirmRequest(long epoch, long requestSequence) {}

  /** A standby has asked whether its state is current. */
  default void onStandbyRequest(NamespaceNode reader, long requestSequence) {}

  /** A journal client has answered the standby requests through {@code requestSequence}. */
  default void onStandbyConfirm(NamespaceNode reader, long requestSequence, boolean isCurrent) {}

  /** A writer has reported a confirm round. */
  default void onConfirm(long epoch, long requestSequence) {}
}
