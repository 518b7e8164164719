package io.qjfs.journal.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.common.JournalId;
import io.qjfs.journal.JournalBinding;
import io.qjfs.journal.JournalCounters;
import io.qjfs.journal.JournalListener;
import io.qjfs.journal.JournalOptions;
import io.qjfs.journal.JournalServerStatus;
import io.qjfs.journal.client.ClientEnvironment;
import io.qjfs.journal.client.QuorumJournalClient;
import io.qjfs.journal.io.Connection;
import io.qjfs.journal.io.ConnectionHandler;
import io.qjfs.journal.io.Scheduler;
import io.qjfs.journal.protocol.Batch;
import io.qjfs.journal.protocol.EpochHistory;
import io.qjfs.journal.protocol.LogPosition;
import io.qjfs.journal.protocol.Message;
import io.qjfs.journal.protocol.MessageCodec;
import io.qjfs.journal.protocol.Rollback;
import io.qjfs.journal.protocol.Supersessions;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Runs takeovers and handovers of a throwaway client against canned replies. A real one then loads
 * no class and links no call site of this module; see journal/journal-speed.md.
 */
final class TakeoverWarmup implements Scheduler, JournalListener {
  private static final int TAKEOVER_COUNT = 100;
  private static final long EPOCH = 1;
  private static final JournalServerStatus STATUS =
      new JournalServerStatus(
          true,
          false,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          0,
          null,
          List.of(new JournalServerStatus.Standby("standby", 0, false)),
          Supersessions.NONE);

  private final Queue<Runnable> tasks = new ArrayDeque<>();

  private TakeoverWarmup() {}

  static void runTakeovers() {
    for (int index = 0; index < TAKEOVER_COUNT; index++) {
      new TakeoverWarmup().runTakeover();
    }
  }

  private void runTakeover() {
    var environment =
        new ClientEnvironment(
            this,
            (_, handler) -> new CannedServer(handler),
            new SplittableRandom(0),
            JournalOptions.DEFAULTS,
            new JournalCounters());
    var binding = new JournalBinding("warmup", JournalId.createUnassigned(0, 0), _ -> {});
    var client =
        new QuorumJournalClient(binding, "active", List.of("1", "2", "3"), environment, this);
    client.setEligible(true);
    client.start(LogPosition.ORIGIN);
    runTasks();
    client.append(EPOCH, 2, 1, ByteBuffer.allocate(1));
    client.confirm(EPOCH, 1);
    if (!client.handOver(null)) {
      throw new IllegalStateException("The warm-up takeover is incomplete: " + client.getStatus());
    }
    client.setEligible(false);
    runTasks();
  }

  private void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static Message transcodeMessage(Message message) {
    ByteBuf encoding = Unpooled.buffer();
    MessageCodec.encodeMessage(message, encoding);
    return MessageCodec.decodeMessage(encoding);
  }

  private final class CannedServer implements Connection {
    private final ConnectionHandler handler;

    CannedServer(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void send(Message message) {
      switch (transcodeMessage(message)) {
        case Message.Hello hello -> sendReply(new Message.Identity(hello.identity()));
        case Message.Probe probe -> sendReply(new Message.Status(probe.probeId(), 0, STATUS));
        case Message.NewEpoch _ ->
            sendReply(
                new Message.Promise(EPOCH, STATUS, EpochHistory.startAt(new LogPosition(0, 0))));
        case Message.Confirm confirm ->
            sendReply(new Message.Confirmed(EPOCH, confirm.round(), true));
        case Message.OpenStream _ -> sendReply(new Message.Synced(EPOCH, 0, 0, true));
        case Message.Append(_, long commitTxid, Batch batch) -> {
          sendReply(new Message.Synced(EPOCH, batch.getLastTxid(), 0, true));
          sendReply(new Message.Edits(0, commitTxid, false, List.of(batch)));
        }
        default -> {}
      }
    }

    private void sendReply(Message reply) {
      tasks.add(() -> handler.handleMessage(this, transcodeMessage(reply)));
    }

    @Override
    public void close() {}
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long getTimeNanos() {
    return 0;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {}

  @Override
  public void onEdits(List<Batch> batches) {}

  @Override
  public void onActive(long epoch, long lastTxid) {}

  @Override
  public void onCommit(long epoch, long txid) {}

  @Override
  public void onConfirm(long epoch, long ticket) {}

  @Override
  public void onStepDown(long epoch, long commitTxid, long lastSentTxid) {}

  @Override
  public void onActiveSuspected(boolean suspected) {}

  @Override
  public void onRolledBack(Rollback rollback) {}

  @Override
  public void onEditsPurged(long purgedTxid) {}
}
