package io.qjfs.common.config;

/** Thrown by a section's constructor; {@link ConfigBinder} adds the section name and the line. */
final class InvalidValueException extends IllegalArgumentException {
  private final String key;

  /** Creates an exception for {@code key}, a dotted name relative to the section. */
  InvalidValueException(String key, String problem) {
    super(problem);
    this.key = key;
  }

  String getKey() {
    return key;
  }
}
