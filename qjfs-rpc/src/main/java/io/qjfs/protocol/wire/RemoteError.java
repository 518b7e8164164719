package io.qjfs.protocol.wire;

/** Failure of one call, which the client receives as the named exception class. */
public final class RemoteError extends Exception {
  private final String className;

  public RemoteError(ErrorType type, String message) {
    this(type.getClassName(), message);
  }

  public RemoteError(String className, String message) {
    super(message, null, false, false);
    this.className = className;
  }

  public String getClassName() {
    return className;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }

  public boolean hasType(ErrorType type) {
    return className.equals(type.getClassName());
  }
}
