package io.qjfs.common;

import java.io.UncheckedIOException;
import java.net.UnknownHostException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Converts exceptions to messages for operators. */
public final class Failures {
  private Failures() {}

  /** Returns the message of {@code failure}, completed where the JDK reports only a name. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    String message = cause.getMessage();
    return switch (cause) {
      case NoSuchFileException _ -> message + ": no such file or directory";
      case AccessDeniedException _ -> message + ": permission denied";
      case FileAlreadyExistsException _ -> message + ": already exists";
      case NotDirectoryException _ -> message + ": not a directory";
      case UnknownHostException _ -> message + ": unknown host";
      default -> message == null ? cause.toString() : message;
    };
  }

  /** Removes the wrappers that futures and streams add. */
  public static Throwable unwrapFailure(Throwable failure) {
    boolean isWrapper =
        failure instanceof ExecutionException
            || failure instanceof CompletionException
            || failure instanceof UncheckedIOException;
    Throwable cause = failure.getCause();
    return isWrapper && cause != null ? unwrapFailure(cause) : failure;
  }
}
