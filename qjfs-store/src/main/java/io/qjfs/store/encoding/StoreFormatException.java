package io.qjfs.store.encoding;

/** An edit or a checkpoint chunk is malformed, or does not apply to the current namespace. */
public final class StoreFormatException extends IllegalStateException {
  public StoreFormatException(String message) {
    super(message);
  }
}
