package io.qjfs.server.state;

import io.qjfs.server.retry.ClientKey;
import io.qjfs.server.retry.RetryTable;
import java.nio.ByteBuffer;

/** Reads the parts of the edit at a buffer's position, in the format of {@link BatchHeader}. */
final class EditReader {
  private EditReader() {}

  /** Adds the edit's outcome, if it has one, to the retry table, and advances past it. */
  static void recordOutcome(ByteBuffer edit, RetryTable retryTable) {
    if (edit.get() == BatchHeader.EDIT_WITH_CALL) {
      ClientKey key = ClientKey.readFrom(edit);
      int callId = edit.getInt();
      int length = edit.getChar();
      retryTable.recordOutcome(key, callId, edit, skipBytes(edit, length), length);
    }
  }

  static void skipOutcome(ByteBuffer edit) {
    if (edit.get() == BatchHeader.EDIT_WITH_CALL) {
      skipBytes(edit, ClientKey.SIZE_BYTES + Integer.BYTES);
      skipBytes(edit, edit.getChar());
    }
  }

  /** Returns the previous position. */
  static int skipBytes(ByteBuffer edit, int length) {
    int position = edit.position();
    edit.position(position + length);
    return position;
  }
}
