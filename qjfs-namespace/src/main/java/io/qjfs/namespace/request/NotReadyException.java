package io.qjfs.namespace.request;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the request pipeline to repeat the call shortly, for example after a replica report. */
public final class NotReadyException extends Exception {
  private static final long NANOS_PER_WORK_UNIT = 250;

  private final long nextWork;
  private final transient @Nullable Consumer<Runnable> notifier;

  public NotReadyException() {
    this(0, null);
  }

  /** Yields to other calls before {@code nextWork}; see {@code CallContext.MAX_SHORT_WORK}. */
  public NotReadyException(long nextWork) {
    this(nextWork, null);
  }

  /** Creates an exception with the result of {@link #getNotifier}. */
  public NotReadyException(Consumer<Runnable> notifier) {
    this(0, notifier);
  }

  private NotReadyException(long nextWork, @Nullable Consumer<Runnable> notifier) {
    super(null, null, false, false);
    this.nextWork = nextWork;
    this.notifier = notifier;
  }

  /**
   * Returns a function that registers a callback for the awaited event, or null if the call must
   * poll. The callback runs on any thread: usually once, but possibly too early, twice or never.
   */
  public @Nullable Consumer<Runnable> getNotifier() {
    return notifier;
  }

  /** Returns whether the call only yields to others, so it needs no backoff. */
  public boolean hasProgress() {
    return nextWork > 0;
  }

  /** Returns the expected duration of the next attempt, if {@link #hasProgress}. */
  public long getEstimatedNanos() {
    return nextWork * NANOS_PER_WORK_UNIT;
  }
}
