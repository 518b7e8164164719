package io.qjfs.server.copy;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the concurrent requests of a transfer by its recent throughput. More connections only help
 * while encryption is the limit. On a slow link they fill the queues that the source's clients and
 * journal share, and cause packet loss. Thread-safe.
 */
final class RequestLimiter {
  private static final int MIN_REQUEST_COUNT = 4;

  /** Less than one connection carries between busy machines, so that the limit can grow there. */
  private static final double BYTES_PER_SECOND_PER_REQUEST = 40e6;

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier nanoClock;
  private int maxRequestCount = MIN_REQUEST_COUNT;
  private int requestCount;
  private long intervalStartNanos;
  private long intervalBytes;

  RequestLimiter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    intervalStartNanos = nanoClock.getAsLong();
  }

  synchronized boolean tryBeginRequest(long timeoutMillis) throws InterruptedException {
    if (requestCount >= maxRequestCount) {
      TimeUnit.MILLISECONDS.timedWait(this, timeoutMillis);
    }
    boolean isAdmitted = requestCount < maxRequestCount;
    requestCount += isAdmitted ? 1 : 0;
    return isAdmitted;
  }

  synchronized void finishRequest(long receivedBytes) {
    requestCount--;
    intervalBytes += receivedBytes;
    long elapsedNanos = nanoClock.getAsLong() - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      maxRequestCount =
          MIN_REQUEST_COUNT
              + (int) (intervalBytes * 1e9 / elapsedNanos / BYTES_PER_SECOND_PER_REQUEST);
      intervalStartNanos += elapsedNanos;
      intervalBytes = 0;
    }
    notifyAll();
  }
}
