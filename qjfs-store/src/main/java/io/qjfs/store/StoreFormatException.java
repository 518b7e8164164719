package io.qjfs.store;

/** An edit or a checkpoint chunk is malformed, or does not apply to the current namespace. */
public final class StoreFormatException extends IllegalStateException {
  StoreFormatException(String message) {
    super(message);
  }
}
