package io.qjfs.journal.protocol;

import io.netty.buffer.ByteBuf;

/**
 * A journal server's committed log, as evidence against a namespace server's state.
 *
 * @param state the position that the namespace server has reached
 * @param purgedTxid the txid after which edits are available
 * @param history the server's epochs through {@code commitTxid}
 */
public record Rollback(LogPosition state, long purgedTxid, long commitTxid, EpochHistory history) {
  public Rollback {
    if (commitTxid < history.getFirstTxid()) {
      throw new JournalFormatException(
          "commitTxid=%d precedes history=%s".formatted(commitTxid, history));
    }
  }

  public LogPosition getCommitPosition() {
    return history.getPositionAt(commitTxid);
  }

  /** Returns whether a state or checkpoint at {@code position} is no prefix of this log. */
  public boolean dropsPosition(LogPosition position) {
    long incarnation = getCommitPosition().getIncarnation();
    if (position.getIncarnation() > incarnation) {
      // Any other higher incarnation may have started since.
      return position.getIncarnation() == state.getIncarnation();
    }
    if (position.txid() > commitTxid) {
      return position.getIncarnation() < incarnation;
    }
    return position.txid() >= history.getFirstTxid()
        && !position.matchesEpoch(history.getPositionAt(position.txid()).epoch());
  }

  void encode(ByteBuf output) {
    output.writeLong(state.epoch()).writeLong(state.txid());
    history.encode(output.writeLong(purgedTxid).writeLong(commitTxid));
  }

  static Rollback decode(ByteBuf input) {
    var state = new LogPosition(input.readLong(), input.readLong());
    return new Rollback(state, input.readLong(), input.readLong(), EpochHistory.decode(input));
  }
}
