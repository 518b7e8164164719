package io.qjfs.bench.driver;

import io.netty.buffer.ByteBuf;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.ProtoReader;

/**
 * A sequence of calls by one client, such as a read, or a create with its addBlock and complete
 * calls. All methods run on the event loop of one {@link Worker}.
 */
public interface Operation {
  /** Result of {@link #processReply}: the operation has no further call. */
  long FINISHED = -1;

  /** Result of {@link #processReply}: the next call is due now. */
  long NEXT_CALL = 0;

  /** Returns the type of the current call. */
  CallType getCallType();

  default RpcMethod getMethod() {
    return getCallType().getMethod();
  }

  /** Appends the fields of the current call's request. It runs again for each retry. */
  void writeRequest(ByteBuf request, ClientIdentity client);

  /**
   * Checks the reply to the current call and advances to the next one.
   *
   * @return {@link #FINISHED}, {@link #NEXT_CALL}, or a delay in milliseconds after which the
   *     current call is sent with a new call ID
   * @throws WrongAnswerException if the reply is not the expected one
   */
  long processReply(ProtoReader reply);

  /** Runs after a failed call or a wrong answer, which leaves the outcome unknown. */
  default void handleAbort() {}

  /** Returns the path that the operation reads or changes, for error messages. */
  String getPath();
}
