package io.qjfs.server.state;

import java.nio.ByteBuffer;

/** A batch that the active has applied to its latest version and must append to the journal. */
public record EditBatch(long firstTxid, int editCount, ByteBuffer payload) {
  public long getLastTxid() {
    return firstTxid + editCount - 1;
  }
}
