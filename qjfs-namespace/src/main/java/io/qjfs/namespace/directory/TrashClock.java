package io.qjfs.namespace.directory;

import io.qjfs.namespace.call.CallContext;
import io.qjfs.namespace.call.Change;
import io.qjfs.namespace.call.GuardedChange;
import io.qjfs.namespace.request.ChangeDescription;
import io.qjfs.namespace.request.Outcomes;
import io.qjfs.store.edit.EditBuilder;
import io.qjfs.store.inode.RecordType;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Keeps a forward jump of the wall clock, also between two actives, from aging the trash. A jump is
 * any wall time beyond the active's timer ticks. It is subtracted from every age until the ticks
 * have covered a further trash interval. Sequencer only.
 */
final class TrashClock {
  private static final RecordType RECORD_TYPE = RecordType.TRASH_CLOCK;
  private static final byte[] RECORD_KEY = {0};

  /**
   * The replicated record. A period is one trash interval of timer ticks.
   *
   * @param wallMillis the wall time of the last update
   * @param periodMillis the elapsed part of the current period
   * @param jumpMillis the sum of the jumps in the current period
   * @param previousJumpMillis the same for the previous period
   */
  private record State(
      long wallMillis, long periodMillis, long jumpMillis, long previousJumpMillis) {
    static State fromBytes(byte[] bytes) {
      ByteBuffer input = ByteBuffer.wrap(bytes);
      return new State(input.getLong(), input.getLong(), input.getLong(), input.getLong());
    }

    byte[] toBytes() {
      return ByteBuffer.allocate(4 * Long.BYTES)
          .putLong(wallMillis)
          .putLong(periodMillis)
          .putLong(jumpMillis)
          .putLong(previousJumpMillis)
          .array();
    }

    State advanceTo(long timeMillis, long elapsedMillis, long intervalMillis) {
      long newJumpMillis = jumpMillis + Math.max(0, timeMillis - wallMillis - elapsedMillis);
      return periodMillis + elapsedMillis < intervalMillis
          ? new State(timeMillis, periodMillis + elapsedMillis, newJumpMillis, previousJumpMillis)
          : new State(timeMillis, 0, 0, newJumpMillis);
    }
  }

  private final long intervalMillis;
  private final LongSupplier clockMillis;

  /** The time of {@code clockMillis} at the last update or takeover. */
  private long updateMillis;

  TrashClock(Duration trashInterval, LongSupplier clockMillis) {
    intervalMillis = trashInterval.toMillis();
    this.clockMillis = clockMillis;
  }

  void becomeActive() {
    updateMillis = clockMillis.getAsLong();
  }

  /** Returns the wall time before which a trash checkpoint is older than the trash interval. */
  long computeCutoffMillis(CallContext context, long timeMillis) {
    State state = computeState(context, timeMillis);
    long jumpMillis = state.jumpMillis() + state.previousJumpMillis();
    return timeMillis - jumpMillis - intervalMillis;
  }

  void updateRecord(CallContext context, long timeMillis, EditBuilder edit) {
    edit.putRecord(RECORD_TYPE, RECORD_KEY, computeState(context, timeMillis).toBytes());
    updateMillis = clockMillis.getAsLong();
  }

  Change createUpdateChange() {
    return new GuardedChange() {
      @Override
      public byte[] planEdit(CallContext context, long timeMillis, EditBuilder edit) {
        updateRecord(context, timeMillis, edit);
        return Outcomes.EMPTY;
      }

      @Override
      public ChangeDescription getDescription() {
        return new ChangeDescription("trash clock");
      }
    };
  }

  private State computeState(CallContext context, long timeMillis) {
    byte[] stored = context.getView().getRecord(RECORD_TYPE, RECORD_KEY);
    if (stored == null) {
      // The jumps before the first update are unknown, so all earlier time counts as one.
      return new State(timeMillis, 0, 0, timeMillis);
    }
    return State.fromBytes(stored)
        .advanceTo(timeMillis, clockMillis.getAsLong() - updateMillis, intervalMillis);
  }
}
