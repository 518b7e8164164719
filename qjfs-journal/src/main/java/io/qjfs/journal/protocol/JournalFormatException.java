package io.qjfs.journal.protocol;

/** Bytes from the network or the disk are not a valid encoding. */
public final class JournalFormatException extends RuntimeException {
  public JournalFormatException(String message) {
    super(message);
  }

  public JournalFormatException(String message, Throwable cause) {
    super(message, cause);
  }
}
