package io.qjfs.bench.driver;

/** A reply that differs from the expected one. */
public final class WrongAnswerException extends RuntimeException {
  public WrongAnswerException(String field, Object expected, Object actual) {
    super("%s: expected=%s, actual=%s".formatted(field, expected, actual), null, false, false);
  }
}
