package io.qjfs.cli;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.Appender;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.spi.ContextAwareBase;

/**
 * Logs to standard error at the level in the property {@code qjfs.log.level}, without the start-up
 * cost of an XML parser. The property {@code logback.configurationFile} replaces these settings.
 */
public final class LoggingConfigurator extends ContextAwareBase implements Configurator {
  // Control characters are replaced, so that a path or a user name cannot forge a log line.
  private static final String PATTERN =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSSXXX} %-5level [%thread] %logger{0}:"
          + " %replace(%msg){'\\p{Cc}','?'}%n";

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    loggerContext.addTurboFilter(new WarmUpLogFilter());
    if (System.getProperty("logback.configurationFile") != null) {
      return ExecutionStatus.INVOKE_NEXT_IF_ANY;
    }
    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(loggerContext);
    encoder.setPattern(PATTERN);
    encoder.start();
    ConsoleAppender<ILoggingEvent> appender = new ConsoleAppender<>();
    appender.setContext(loggerContext);
    appender.setTarget("System.err");
    appender.setEncoder(encoder);
    appender.start();
    // A command must not lose output to a slow reader, such as a pager.
    boolean isServer = Boolean.getBoolean("qjfs.log.server");
    Level level = Level.toLevel(System.getProperty("qjfs.log.level"), Level.WARN);
    Logger root = loggerContext.getLogger(Logger.ROOT_LOGGER_NAME);
    root.addAppender(isServer ? createServerAppender(loggerContext, appender) : appender);
    root.setLevel(level.isGreaterOrEqual(Level.INFO) ? level : Level.INFO);
    loggerContext.getLogger("io.qjfs").setLevel(level);
    loggerContext.getLogger("org.apache.hadoop.util.NativeCodeLoader").setLevel(Level.ERROR);
    // The balancer registers the same bean in each iteration.
    loggerContext.getLogger("org.apache.hadoop.metrics2.util.MBeans").setLevel(Level.ERROR);
    // Warns about every retry of a client that several threads share.
    loggerContext
        .getLogger("org.apache.hadoop.io.retry.RetryInvocationHandler")
        .setLevel(Level.ERROR);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  private static Appender<ILoggingEvent> createServerAppender(
      LoggerContext loggerContext, Appender<ILoggingEvent> output) {
    var appender = new BoundedWaitAppender(output);
    appender.setContext(loggerContext);
    appender.start();
    return appender;
  }
}
