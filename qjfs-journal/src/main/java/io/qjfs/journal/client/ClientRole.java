package io.qjfs.journal.client;

import io.qjfs.journal.protocol.Message;

/**
 * A state of the journal client. Handlers record events; only {@link #advance} and {@link #abandon}
 * make transitions.
 *
 * <pre>
 * Standby -> Candidate -> Recovering -> Active
 * any role -> Standby;  Active -> Candidate when a minority has promised a higher epoch
 * </pre>
 */
sealed interface ClientRole permits Standby, Candidate, Recovering, Active {
  default void handleMessage(ServerLink link, Message message) {}

  default void handleLinkClosed(ServerLink link) {}

  default void handleTick() {}

  /** Returns the next role, or this one if no transition is due. */
  ClientRole advance();

  /** Gives up any claim or epoch at the namespace server's request. */
  Standby abandon();

  /** Returns whether this server expects to become the active shortly. */
  boolean isTakeoverExpected();
}
