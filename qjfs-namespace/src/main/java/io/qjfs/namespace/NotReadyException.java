package io.qjfs.namespace;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the request pipeline to repeat the call shortly, for example after a replica report. */
public final class NotReadyException extends Exception {
  private final boolean hasProgress;
  private final transient @Nullable Consumer<Runnable> notifier;

  public NotReadyException() {
    this(false);
  }

  NotReadyException(boolean hasProgress) {
    this(hasProgress, null);
  }

  /** Creates an exception with the result of {@link #getNotifier}. */
  public NotReadyException(Consumer<Runnable> notifier) {
    this(false, notifier);
  }

  private NotReadyException(boolean hasProgress, @Nullable Consumer<Runnable> notifier) {
    super(null, null, false, false);
    this.hasProgress = hasProgress;
    this.notifier = notifier;
  }

  /**
   * Returns a function that registers a callback for the awaited event, or null if the call must
   * poll. The callback runs on any thread: usually once, but possibly too early, twice or never.
   */
  public @Nullable Consumer<Runnable> getNotifier() {
    return notifier;
  }

  /**
   * Returns whether the call only yields to others after a slice of work, so it needs no backoff.
   */
  public boolean hasProgress() {
    return hasProgress;
  }
}
