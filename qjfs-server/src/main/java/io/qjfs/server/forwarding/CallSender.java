package io.qjfs.server.forwarding;

import static java.util.Objects.requireNonNull;

import io.qjfs.common.memory.HeapShare;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.server.ReplyLimitException;
import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import io.qjfs.server.dispatch.TaskScheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.apache.hadoop.thirdparty.protobuf.UnsafeByteOperations;

/** The standby's end of one channel: sends calls and relays their replies. Event loop only. */
final class CallSender implements ForwardingChannel.Listener {
  /**
   * The RPC server's limits cover a call only while its client's connection is open. These also
   * cover the calls that clients have abandoned, here and on the active.
   */
  static final long MAX_PENDING_BYTES =
      Math.min(16 << 20, HeapShare.FORWARDED_CALLS.getLimitBytesPerEventLoop());

  static final long MAX_USER_BYTES = MAX_PENDING_BYTES / 4;

  /** Charged for each call in addition to its request. */
  static final int CALL_OVERHEAD_BYTES = 1024;

  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }

  private record PendingCall(
      RpcCall rpc, boolean isRead, boolean isMetered, Runnable localDispatch, long sizeBytes) {}

  private final TaskScheduler eventLoop;
  private final ForwardingPolicy policy;
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();
  private final Map<String, Long> pendingBytesByUser = new HashMap<>();
  private final ForwardingChannel channel;
  private State state = State.CONNECTING;
  private long pendingBytes;
  private long lastSequence;

  CallSender(
      TaskScheduler eventLoop,
      ForwardingPolicy policy,
      ForwardingChannel.Connector connector,
      String serverId) {
    this.eventLoop = eventLoop;
    this.policy = policy;
    channel = connector.openChannel(serverId, this);
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  /** {@code isMetered} is false for a call that says nothing about the active's reachability. */
  void addCall(RpcCall rpc, boolean isRead, boolean isMetered, Runnable localDispatch) {
    String user = rpc.getCaller().user();
    long userBytes = pendingBytesByUser.getOrDefault(user, 0L);
    if (pendingBytes >= MAX_PENDING_BYTES || userBytes >= MAX_USER_BYTES) {
      // After RetriableException, the client would resend the call to this server at once.
      policy.endPeriod(rpc);
      rpc.sendError(
          new RemoteError(
              ErrorType.STANDBY,
              "Too many forwarded calls are pending: sizeBytes=%d, userBytes=%d"
                  .formatted(pendingBytes, userBytes)));
      return;
    }
    long sizeBytes = (long) CALL_OVERHEAD_BYTES + rpc.getRequest().length;
    pendingCalls.put(
        ++lastSequence, new PendingCall(rpc, isRead, isMetered, localDispatch, sizeBytes));
    pendingBytes += sizeBytes;
    pendingBytesByUser.put(user, userBytes + sizeBytes);
    if (state == State.OPEN) {
      sendCall(lastSequence, rpc);
    }
  }

  @Override
  public Executor getExecutor() {
    return eventLoop;
  }

  @Override
  public void handleMessage(ForwardingMessage message) {
    if (isClosed()) {
      return;
    }
    switch (message) {
      case ForwardingMessage.Accepted _ -> {
        state = State.OPEN;
        pendingCalls.forEach((sequence, call) -> sendCall(sequence, call.rpc()));
      }
      case ForwardingMessage.Success success -> {
        if (requireNonNull(pendingCalls.get(success.sequence())).isMetered()) {
          policy.meter.recordServedCall();
        }
        RpcCall rpc = removeCall(success.sequence());
        try {
          rpc.beginReply().writeBytes(success.response().asReadOnlyByteBuffer());
          rpc.sendReply();
        } catch (ReplyLimitException e) {
          rpc.sendError(e.toRemoteError());
        }
      }
      case ForwardingMessage.Failure(long sequence, String className, String text) -> {
        var error = new RemoteError(className, text);
        if (error.hasType(ErrorType.STANDBY)) {
          policy.recordRefusal(eventLoop.getTimeNanos());
        }
        removeCall(sequence).sendError(error);
      }
      case ForwardingMessage.Disconnect(long sequence) -> removeCall(sequence).closeConnection();
      case ForwardingMessage.DirectContact(long sequence) ->
          policy.endPeriod(requireNonNull(pendingCalls.get(sequence)).rpc());
      case ForwardingMessage.Call _ -> handleClose();
    }
  }

  /** Releases every pending call. A change that was sent may have been committed. */
  @Override
  public void handleClose() {
    boolean wereCallsSent = state == State.OPEN;
    state = State.CLOSED;
    channel.close();
    List<PendingCall> calls = List.copyOf(pendingCalls.values());
    pendingCalls.clear();
    for (PendingCall call : calls) {
      if (wereCallsSent && !call.isRead()) {
        call.rpc().closeConnection();
      } else {
        call.localDispatch().run();
      }
    }
  }

  private void sendCall(long sequence, RpcCall rpc) {
    channel.sendMessage(
        new ForwardingMessage.Call(
            sequence,
            policy.getForwardedCaller(rpc),
            rpc.getMethod(),
            rpc.getClientIdHigh(),
            rpc.getClientIdLow(),
            rpc.getCallId(),
            rpc.getRetryCount(),
            UnsafeByteOperations.unsafeWrap(rpc.getRequest())));
  }

  private RpcCall removeCall(long sequence) {
    PendingCall call = requireNonNull(pendingCalls.remove(sequence));
    pendingBytes -= call.sizeBytes();
    pendingBytesByUser.computeIfPresent(
        call.rpc().getCaller().user(),
        (_, userBytes) -> userBytes == call.sizeBytes() ? null : userBytes - call.sizeBytes());
    return call.rpc();
  }
}
