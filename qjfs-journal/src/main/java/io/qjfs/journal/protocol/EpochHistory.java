package io.qjfs.journal.protocol;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The epochs of a log from its purge point on. Never empty; the last epoch has no upper bound.
 *
 * @param entries in increasing order of both epoch and first txid
 */
public record EpochHistory(List<EpochStart> entries) {
  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** Records from {@code firstTxid} up to the next entry were created in {@code epoch}. */
  public record EpochStart(long epoch, long firstTxid) {}

  public EpochHistory {
    entries = List.copyOf(entries);
    if (entries.isEmpty()) {
      throw new JournalFormatException("Empty epoch history");
    }
    EpochStart previous = new EpochStart(-1, -1);
    for (EpochStart entry : entries) {
      if (entry.epoch() <= previous.epoch() || entry.firstTxid() <= previous.firstTxid()) {
        throw new JournalFormatException(
            "Unordered epoch history: previous=%s, entry=%s".formatted(previous, entry));
      }
      previous = entry;
    }
  }

  /** Returns the history of a log that is purged through {@code position}. */
  public static EpochHistory startAt(LogPosition position) {
    return new EpochHistory(List.of(new EpochStart(position.epoch(), position.txid())));
  }

  /** Returns the lowest txid whose epoch is known. */
  public long getFirstTxid() {
    return entries.getFirst().firstTxid();
  }

  /** Returns the position of {@code txid}, which must be at least {@link #getFirstTxid}. */
  public LogPosition getPositionAt(long txid) {
    return new LogPosition(entries.get(findIndex(txid)).epoch(), txid);
  }

  /** Returns the history after {@code batch} is appended to the log. */
  public EpochHistory withBatch(Batch batch) {
    if (batch.getEpoch() == entries.getLast().epoch()) {
      return this;
    }
    List<EpochStart> extended = new ArrayList<>(entries);
    extended.add(new EpochStart(batch.getEpoch(), batch.getFirstTxid()));
    return new EpochHistory(extended);
  }

  /** Returns the entries that describe {@code firstTxid} through {@code lastTxid}. */
  public EpochHistory selectRange(long firstTxid, long lastTxid) {
    return new EpochHistory(entries.subList(findIndex(firstTxid), findIndex(lastTxid) + 1));
  }

  /**
   * Returns the highest txid at which this log, which ends at {@code lastTxid}, has the same epoch
   * as the writer's log, or -1 if the histories share no epoch.
   */
  public long findMatchTxid(long lastTxid, EpochHistory writerHistory) {
    int index = entries.size() - 1;
    int writerIndex = writerHistory.entries.size() - 1;
    long matchTxid = lastTxid;
    while (index >= 0 && writerIndex >= 0) {
      EpochStart entry = entries.get(index);
      EpochStart writerEntry = writerHistory.entries.get(writerIndex);
      if (entry.epoch() == writerEntry.epoch()) {
        return matchTxid;
      } else if (entry.epoch() > writerEntry.epoch()) {
        matchTxid = Math.min(matchTxid, entry.firstTxid() - 1);
        index--;
      } else {
        matchTxid = Math.min(matchTxid, writerEntry.firstTxid() - 1);
        writerIndex--;
      }
    }
    return -1;
  }

  private int findIndex(long txid) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index).firstTxid() <= txid) {
        return index;
      }
    }
    throw new IllegalArgumentException("txid=%d precedes history=%s".formatted(txid, entries));
  }

  /** Writes the entry count and the entries. */
  public void encode(ByteBuf output) {
    output.writeInt(entries.size());
    for (EpochStart entry : entries) {
      output.writeLong(entry.epoch()).writeLong(entry.firstTxid());
    }
  }

  /** Reads what {@link #encode} wrote. */
  public static EpochHistory decode(ByteBuf input) {
    int entryCount = input.readInt();
    if (entryCount < 0 || entryCount > input.readableBytes() / ENTRY_BYTES) {
      throw new JournalFormatException("Invalid epoch history: entryCount=" + entryCount);
    }
    List<EpochStart> entries = new ArrayList<>(entryCount);
    for (int index = 0; index < entryCount; index++) {
      entries.add(new EpochStart(input.readLong(), input.readLong()));
    }
    return new EpochHistory(entries);
  }
}
