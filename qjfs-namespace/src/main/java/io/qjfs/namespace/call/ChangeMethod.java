package io.qjfs.namespace.call;

import io.netty.buffer.ByteBuf;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.store.inode.NamespaceView;
import io.qjfs.store.version.NamespaceReader;

/** A method whose outcome is journaled and kept in the retry table. */
public record ChangeMethod(
    RequestParser requestParser, ReplyWriter replyWriter, RetryPolicy retryPolicy)
    implements ClientMethod {
  /** Decodes a request message. */
  @FunctionalInterface
  public interface RequestParser {
    Change parse(Caller caller, byte[] request) throws RemoteError;
  }

  /** Expands an outcome to a response message. */
  @FunctionalInterface
  public interface ReplyWriter {
    boolean writeReply(byte[] outcome, NamespaceReader reader, ByteBuf reply) throws RemoteError;
  }

  /** Selects the writer of a repeated reply, on the sequencer and with the latest view. */
  @FunctionalInterface
  public interface RetryPolicy {
    ReplyWriter selectWriter(NamespaceView view, Caller caller, byte[] request, byte[] outcome)
        throws RemoteError;
  }

  /** Creates a method whose repeated replies equal the first. */
  public ChangeMethod(RequestParser requestParser, ReplyWriter replyWriter) {
    this(requestParser, replyWriter, (_, _, _, _) -> replyWriter);
  }

  /** Creates a method whose outcome is the response message itself. */
  public ChangeMethod(RequestParser requestParser) {
    this(requestParser, (outcome, _, reply) -> Outcomes.copyResponse(outcome, reply));
  }

  /** Runs on an event loop. An error depends only on the arguments, so it needs no journaling. */
  public Change parse(Caller caller, byte[] request) throws RemoteError {
    return requestParser.parse(caller, request);
  }

  /**
   * Appends the response message for a result of {@link Change#plan}, on any thread of any server.
   *
   * @param reader the calling thread's reader, outside a read
   * @return false if the response omits a storage node that has not yet registered with this
   *     server, which requires an outcome of a release that stored no {@code NodeAddresses}
   * @throws RemoteError if the outcome is an error that accompanies an edit, as when an append
   *     starts a lease recovery
   */
  public boolean writeReply(byte[] outcome, NamespaceReader reader, ByteBuf reply)
      throws RemoteError {
    return replyWriter.writeReply(outcome, reader, reply);
  }
}
