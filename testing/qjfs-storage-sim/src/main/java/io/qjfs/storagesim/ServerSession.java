package io.qjfs.storagesim;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.qjfs.protocol.client.ClientConnection;
import io.qjfs.protocol.client.ClientId;
import io.qjfs.protocol.client.ReplyHandler;
import io.qjfs.protocol.client.RpcClient;
import io.qjfs.protocol.client.RpcMethod;
import io.qjfs.protocol.wire.ProtoMessages;
import io.qjfs.protocol.wire.ProtoReader;
import io.qjfs.protocol.wire.Protocols;
import io.qjfs.protocol.wire.RemoteError;
import java.io.IOException;
import java.net.ConnectException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.BlockReportResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.CommitBlockSynchronizationRequestProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.HeartbeatResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.ReceivedDeletedBlockInfoProto.BlockStatus;
import org.apache.hadoop.hdfs.protocol.proto.DatanodeProtocolProtos.RegisterDatanodeResponseProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.NamespaceInfoProto;
import org.apache.hadoop.hdfs.protocol.proto.HdfsServerProtos.VersionResponseProto;
import org.apache.hadoop.thirdparty.protobuf.InvalidProtocolBufferException;
import org.apache.hadoop.thirdparty.protobuf.Parser;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running node's registration, heartbeats and reports to one namespace server. Like a stock
 * DataNode, it makes these calls one at a time and waits a second after a failure. Confined to the
 * node's event loop.
 */
final class ServerSession implements ReplyHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ServerSession.class);
  private static final RpcMethod VERSION = new RpcMethod(Protocols.DATANODE, "versionRequest");
  private static final RpcMethod REGISTER = new RpcMethod(Protocols.DATANODE, "registerDatanode");
  private static final RpcMethod HEARTBEAT = new RpcMethod(Protocols.DATANODE, "sendHeartbeat");
  private static final long LATE_HEARTBEAT_NANOS = 100_000_000;

  private static final RpcMethod INCREMENTAL_REPORT =
      new RpcMethod(Protocols.DATANODE, "blockReceivedAndDeleted");
  private static final RpcMethod COMMIT_RECOVERY =
      new RpcMethod(Protocols.DATANODE, "commitBlockSynchronization");

  /** A stock DataNode stops calling a server that answers with one of these. */
  private static final Set<String> TERMINAL_ERRORS =
      Set.of(
          "org.apache.hadoop.hdfs.protocol.UnregisteredNodeException",
          "org.apache.hadoop.hdfs.server.protocol.DisallowedDatanodeException",
          "org.apache.hadoop.hdfs.server.common.IncorrectVersionException");

  private static final String INVALID_LEASE_ERROR =
      "org.apache.hadoop.hdfs.server.protocol.InvalidBlockReportLeaseException";
  private static final long DELAYED_REPLY_NANOS = 50_000_000;
  private static final long RETRY_DELAY_MILLIS = 1000;
  private static final int MAXIMUM_CHANGES_PER_CALL = 20_000;

  private enum State {
    IDLE,
    AWAITING_REPLY,

    RETRY_DELAY,
    CLOSED
  }

  private final SimulatorContext context;
  private final SimulatedNode node;
  private final EventLoop eventLoop;
  private final ClientConnection connection;
  private final ReportBufferPool bufferPool;
  private final ConnectionThrottle throttle;
  private final ClientId clientId;
  private final ReplicaList pendingChanges = new ReplicaList();
  private final Future<?> heartbeatTimer;
  private final Future<?> fullReportTimer;

  private State state = State.IDLE;
  private Consumer<ProtoReader> replyAction = _ -> {};
  private int nextCallId;
  private boolean lastCallFailed;
  private int coalescedChangeCount;

  /** Null until the node is registered. */
  private @Nullable NodeMessages messages;

  private boolean heartbeatDue;
  private boolean wasHeartbeatLast;
  private boolean registrationDue;
  private boolean incrementalReportDue;
  private boolean incrementalTimerRunning;
  private boolean isCollectingReply;

  /** If the server paces reports, a deferred reply costs more system calls than it saves. */
  private boolean wasReplyDelayed;

  private long lastIncrementalReportNanos = System.nanoTime();

  /** Whether changes were dropped, so that the server needs a full report. */
  private boolean changesOverflowed;

  private boolean fullReportDue;
  private long leaseId;
  private boolean bufferRequested;
  private @Nullable ByteBuf reportBuffer;
  private @Nullable FullReportCall fullReportCall;

  ServerSession(
      SimulatorContext context,
      SimulatedNode node,
      EventLoop eventLoop,
      ClientConnection connection,
      int serverIndex) {
    this.context = context;
    this.node = node;
    clientId = node.getClientId();
    this.eventLoop = eventLoop;
    this.connection = connection;
    bufferPool = context.reportBufferPools.get(serverIndex);
    throttle = context.connectionThrottles.get(serverIndex);
    heartbeatTimer =
        startTimer(context.options.heartbeatInterval().toNanos(), () -> heartbeatDue = true);
    fullReportTimer =
        startTimer(context.options.fullReportInterval().toNanos(), () -> fullReportDue = true);
  }

  /** Handles the reply to the last incremental report, which is read only when it matters. */
  void collectReply() {
    isCollectingReply = true;
    connection.collectReply();
    isCollectingReply = false;
  }

  boolean isReported() {
    return messages != null
        && !registrationDue
        && !fullReportDue
        && !changesOverflowed
        && !lastCallFailed;
  }

  int getPendingChangeCount() {
    return pendingChanges.getSize();
  }

  /** Returns whether a change other than a deletion is unacknowledged. */
  boolean hasPendingWrite() {
    for (int index = 0; index < pendingChanges.getSize(); index++) {
      if (pendingChanges.getTag(index) != BlockStatus.DELETED.getNumber()) {
        return true;
      }
    }
    return false;
  }

  /** Makes the next call a registration, which a full report follows. */
  void resetRegistration() {
    messages = null;
  }

  /**
   * Acts as if the reply to an immediate heartbeat had a registration command. Only that makes a
   * stock DataNode register again, so it always knows by then whether the server is the active.
   */
  void registerAfterHeartbeat() {
    registrationDue = true;
    heartbeatDue = true;
  }

  /** Asks for a lease in an immediate heartbeat, as a DataNode does after a volume has failed. */
  void scheduleFullReport() {
    fullReportDue = true;
    heartbeatDue = true;
  }

  /** Queues a replica change for {@link #sendNextCall}. A deletion waits for another report. */
  void addChange(Replica replica, BlockStatus status) {
    changesOverflowed |= pendingChanges.getSize() >= context.maximumPendingChangesPerSession;
    if (changesOverflowed) {
      return;
    }
    pendingChanges.appendEntry(
        replica.blockId(), replica.generationStamp(), replica.length(), status.getNumber());
    if (status == BlockStatus.DELETED || incrementalReportDue || incrementalTimerRunning) {
      return;
    }
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(context.incrementalReportIntervalMillis);
    long delayNanos = lastIncrementalReportNanos + intervalNanos - System.nanoTime();
    if (delayNanos <= 0) {
      incrementalReportDue = true;
    } else {
      incrementalTimerRunning = true;
      eventLoop.schedule(this::handleIncrementalTimer, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Starts the most urgent call that is due, unless one is in progress. */
  void sendNextCall() {
    if (state != State.IDLE) {
      if (heartbeatDue
          || incrementalReportDue
          || changesOverflowed
          || messages == null
          || reportBuffer != null) {
        collectReply();
      }
      return;
    }
    if (changesOverflowed) {
      changesOverflowed = false;
      pendingChanges.removePrefix(pendingChanges.getSize());
      fullReportDue = true;
    }
    // If replies take longer than the interval, a heartbeat is always due.
    boolean hasFullReport = reportBuffer != null && leaseId != 0;
    boolean hasIncrementalReport = incrementalReportDue && pendingChanges.getSize() > 0;
    boolean isReportNext = wasHeartbeatLast && (hasFullReport || hasIncrementalReport);
    if (messages == null) {
      releaseReportBuffer();
      beginCall(VERSION);
      sendCall(this::sendRegistration);
    } else if (heartbeatDue && !isReportNext) {
      wasHeartbeatLast = true;
      sendHeartbeat(messages);
    } else if (reportBuffer != null && leaseId != 0) {
      wasHeartbeatLast = false;
      sendFullReport(messages, reportBuffer);
    } else if (hasIncrementalReport) {
      wasHeartbeatLast = false;
      sendIncrementalReport(messages);
    }
  }

  /** Calls commitBlockSynchronization once, concurrently with the other calls. */
  CompletableFuture<byte[]> commitRecovery(CommitBlockSynchronizationRequestProto request) {
    return connection.submitCall(
        COMMIT_RECOVERY, clientId, allocateCallId(), 0, request.toByteArray());
  }

  void close() {

    state = State.CLOSED;
    connection.disconnect();
    if (fullReportCall == null) {
      releaseReportBuffer();
    } else {
      fullReportCall.cancelCall();
    }
    heartbeatTimer.cancel(false);
    fullReportTimer.cancel(false);
  }

  /** Starts a timer with a random phase, which spreads the nodes' calls over the period. */
  private Future<?> startTimer(long periodNanos, Runnable action) {
    return eventLoop.scheduleAtFixedRate(
        () -> {
          action.run();
          sendNextCall();
        },
        ThreadLocalRandom.current().nextLong(periodNanos),
        periodNanos,
        TimeUnit.NANOSECONDS);
  }

  private void handleIncrementalTimer() {
    incrementalTimerRunning = false;
    incrementalReportDue = pendingChanges.getSize() > 0;
    sendNextCall();
  }

  private void sendRegistration(ProtoReader versionReply) {
    NamespaceInfoProto namespace =
        parseReply(VersionResponseProto.parser(), versionReply).getInfo();
    String serverClusterId = namespace.getStorageInfo().getClusterID();
    String nodeClusterId = context.clusterIdFile.getOrStoreId(serverClusterId);
    if (!nodeClusterId.equals(serverClusterId)) {
      LOG.error(
          "Incompatible clusterIDs: nodeIndex={}, nodeClusterId={}, server={}, serverClusterId={}",
          node.getIndex(),
          nodeClusterId,
          connection.getAddress(),
          serverClusterId);
      close();
      return;
    }
    node.handleHandshake(this, namespace.getState());
    // As in a stock DataNode, changes made during the registration call are kept.
    if (!node.isActiveSession(this)) {
      pendingChanges.removePrefix(pendingChanges.getSize());
    }
    ProtoMessages.writeMessage(
        beginCall(REGISTER), NodeMessages.createRegistration(node.getNodeId(), namespace));
    sendCall(
        reply -> {
          var response = parseReply(RegisterDatanodeResponseProto.parser(), reply);
          messages =
              new NodeMessages(
                  node.getIndex(), context.storageLayout, response.getRegistration(), namespace);
          leaseId = 0;
          registrationDue = false;
          fullReportDue = true;
          heartbeatDue = true;
        });
  }

  private void sendHeartbeat(NodeMessages registered) {
    heartbeatDue = false;
    boolean precedesRegistration = registrationDue;
    long lateNanos = System.nanoTime() + LATE_HEARTBEAT_NANOS;
    registered.writeHeartbeat(
        beginCall(HEARTBEAT),
        node.getDisks(),
        node.getStreamCount(),
        node.getCopyCount(),
        fullReportDue && leaseId == 0 && !precedesRegistration);
    sendCall(
        reply -> {
          context.lateHeartbeatCount.add(System.nanoTime() - lateNanos > 0 ? 1 : 0);
          HeartbeatResponseProto response = parseReply(HeartbeatResponseProto.parser(), reply);
          if (response.getFullBlockReportLeaseId() != 0) {
            leaseId = response.getFullBlockReportLeaseId();
          }
          node.handleHaStatus(this, response.getHaStatus());
          if (precedesRegistration) {
            resetRegistration();
          }
          response.getCmdsList().forEach(command -> node.executeCommand(this, command));
          incrementalReportDue = pendingChanges.getSize() > 0;
          requestReportBuffer();
        });
  }

  private void sendIncrementalReport(NodeMessages registered) {
    int count = Math.min(pendingChanges.getSize(), MAXIMUM_CHANGES_PER_CALL);
    incrementalReportDue = count < pendingChanges.getSize();
    lastIncrementalReportNanos = System.nanoTime();
    registered.writeIncrementalReport(
        beginCall(INCREMENTAL_REPORT), node.getDisks().getLayout(), pendingChanges, count);
    replyAction =
        _ -> {
          pendingChanges.removePrefix(count);
          context.incrementalReportCount.increment();
          wasReplyDelayed =
              !isCollectingReply
                  && System.nanoTime() - lastIncrementalReportNanos > DELAYED_REPLY_NANOS;
        };
    if (incrementalReportDue || wasReplyDelayed) {
      connection.sendCall(this);
    } else {
      connection.sendCallAndDeferReply(this);
    }
  }

  private void requestReportBuffer() {
    if (leaseId == 0) {
      releaseReportBuffer();
    } else if (!bufferRequested) {
      bufferRequested = true;
      bufferPool.acquireBuffer().thenAcceptAsync(this::handleReportBuffer, eventLoop);
    }
  }

  private void handleReportBuffer(ByteBuf buffer) {
    reportBuffer = buffer;
    if (state == State.CLOSED) {
      releaseReportBuffer();
    }
    sendNextCall();
  }

  private void releaseReportBuffer() {
    if (reportBuffer != null) {
      bufferPool.releaseBuffer(reportBuffer);
      reportBuffer = null;
      bufferRequested = false;
    }
  }

  private void sendFullReport(NodeMessages registered, ByteBuf buffer) {
    state = State.AWAITING_REPLY;
    NodeReplicas.Snapshot snapshot = node.getReplicas().createSnapshot();
    StorageLayout layout = node.getDisks().getLayout();
    RpcClient client = context.chooseReportClient();
    fullReportCall =
        new FullReportCall(
            client.getEventLoop(), node.createConnection(client, connection.getAddress()));
    fullReportCall
        .sendReport(registered, layout, snapshot, leaseId, buffer)
        .whenCompleteAsync(
            (result, failure) -> {
              fullReportCall = null;
              releaseReportBuffer();
              if (state == State.CLOSED) {
                return;
              }
              if (failure == null) {
                replyAction = _ -> finishFullReport(result, layout);
                handleReply(new ProtoReader());
              } else if (failure.getCause() instanceof RemoteError error) {
                handleError(error);
              } else if (failure.getCause() instanceof IOException cause) {
                handleConnectionFailure(cause);
              } else {
                LOG.error("Cannot encode a full report: nodeIndex={}", node.getIndex(), failure);
                scheduleRetry();
              }
            },
            eventLoop);
  }

  private void finishFullReport(FullReportCall.Result result, StorageLayout reportedLayout) {
    leaseId = 0;
    // A volume may have failed meanwhile.
    fullReportDue = reportedLayout.failedCount() != node.getDisks().getLayout().failedCount();
    context.fullReportCount.increment();
    context.reportedReplicaCount.add(result.replicaCount());
    for (byte[] reply : result.replies()) {
      var response = parseReply(BlockReportResponseProto.parser(), new ProtoReader(reply));
      if (response.hasCmd()) {
        node.executeCommand(this, response.getCmd());
      }
    }
  }

  private int allocateCallId() {
    return nextCallId++ & Integer.MAX_VALUE;
  }

  private ByteBuf beginCall(RpcMethod method) {
    state = State.AWAITING_REPLY;
    return connection.beginCall(method, clientId, allocateCallId(), 0);
  }

  private void sendCall(Consumer<ProtoReader> action) {
    replyAction = action;
    connection.sendCall(this);
  }

  @Override
  public void handleReply(ProtoReader reply) {
    state = State.IDLE;
    lastCallFailed = false;
    throttle.recordReply();
    coalescedChangeCount = 0;
    replyAction.accept(reply);
    sendNextCall();
  }

  @Override
  public void handleError(RemoteError error) {
    throttle.recordReply();
    if (!lastCallFailed) {
      LOG.warn(
          "Call failed: nodeIndex={}, server={}, error={}: {}",
          node.getIndex(),
          connection.getAddress(),
          error.getClassName(),
          error.getMessage());
    }
    if (error.getClassName().equals(INVALID_LEASE_ERROR)) {
      leaseId = 0;
    }
    scheduleRetry();
    if (TERMINAL_ERRORS.contains(error.getClassName())) {
      close();
    }
  }

  @Override
  public void handleConnectionFailure(IOException failure) {
    if (state != State.CLOSED) {
      LOG.debug("Connection failed: nodeIndex={}, cause={}", node.getIndex(), failure.toString());
      if (failure instanceof ConnectException) {
        throttle.recordFailure(System.nanoTime());
      }
      // A DataNode's RPC client tries to connect every second, not once per heartbeat interval.
      heartbeatDue = true;
      scheduleRetry();
    }
  }

  private void scheduleRetry() {
    state = State.RETRY_DELAY;
    lastCallFailed = true;
    coalesceChanges();
    releaseReportBuffer();
    startRetryTimer();
  }

  private void startRetryTimer() {
    eventLoop.schedule(
        this::handleRetryTimer,
        Math.min(RETRY_DELAY_MILLIS, context.options.heartbeatInterval().toMillis()),
        TimeUnit.MILLISECONDS);
  }

  private void handleRetryTimer() {
    if (state != State.RETRY_DELAY) {
      return;
    }
    if (throttle.tryBeginRetry(System.nanoTime())) {
      state = State.IDLE;
      sendNextCall();
    } else {
      coalesceChanges();
      startRetryTimer();
    }
  }

  /** A stock DataNode queues one change per block. */
  private void coalesceChanges() {
    if (pendingChanges.getSize() > coalescedChangeCount + coalescedChangeCount / 8) {
      pendingChanges.removeSupersededEntries();
      coalescedChangeCount = pendingChanges.getSize();
    }
    incrementalReportDue = pendingChanges.getSize() > 0;
  }

  private static <T> T parseReply(Parser<T> parser, ProtoReader reply) {
    try {
      int length = reply.getLimit() - reply.getPosition();
      return parser.parseFrom(reply.getArray(), reply.getPosition(), length);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Invalid DatanodeProtocol reply", e);
    }
  }
}
