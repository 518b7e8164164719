package io.qjfs.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import io.qjfs.server.warmup.WarmUp;
import org.slf4j.Marker;

/** Drops the lines of the warm-up's scratch servers, which would read like the real server's. */
final class WarmUpLogFilter extends TurboFilter {
  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object[] arguments,
      Throwable failure) {
    boolean isWarmUp =
        Thread.currentThread().getThreadGroup().getName().equals(WarmUp.THREAD_GROUP_NAME);
    return isWarmUp && !level.isGreaterOrEqual(Level.ERROR)
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
