package io.qjfs.common.admin;

import java.io.IOException;

/** An error reply. A handler throws it to choose the HTTP status; the client rethrows it. */
public final class AdminException extends IOException {
  public static final int BAD_REQUEST = 400;
  public static final int FORBIDDEN = 403;
  public static final int NOT_FOUND = 404;
  public static final int CONFLICT = 409;
  public static final int MISDIRECTED_REQUEST = 421;
  public static final int INTERNAL_ERROR = 500;
  public static final int UNAVAILABLE = 503;

  private final int statusCode;

  public AdminException(int statusCode, String message) {
    super(message);
    this.statusCode = statusCode;
  }

  public int getStatusCode() {
    return statusCode;
  }
}
