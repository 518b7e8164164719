package io.qjfs.journal.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.qjfs.journal.io.DiskFile;
import io.qjfs.journal.protocol.Batch;
import java.io.Closeable;
import java.io.IOException;

/** Writes a segment from its start, combining consecutive batches into one system call. */
final class SegmentAppender implements Closeable {
  private static final int MAX_WRITE_BYTES = 1 << 20;

  private final DiskFile file;
  private final ByteBuf pending = Unpooled.buffer().writeLong(SegmentFormat.MAGIC);
  private long offset;
  private boolean dirty;

  SegmentAppender(DiskFile file) {
    this.file = file;
  }

  void appendBatch(Batch batch) throws IOException {
    pending.writeBytes(batch.getEncoding());
    dirty = true;
    if (pending.readableBytes() >= MAX_WRITE_BYTES) {
      writePending();
    }
  }

  /** Makes all appended batches durable. */
  void syncBatches() throws IOException {
    if (dirty) {
      writePending();
      file.sync();
      dirty = false;
    }
  }

  private void writePending() throws IOException {
    file.write(pending.nioBuffer(), offset);
    offset += pending.readableBytes();
    pending.clear();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
