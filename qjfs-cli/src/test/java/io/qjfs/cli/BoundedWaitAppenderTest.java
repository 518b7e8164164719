package io.qjfs.cli;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import ch.qos.logback.core.AppenderBase;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BoundedWaitAppenderTest {
  @Test
  void blockedOutputBlocksNoCallerAndItsDroppedLinesAreCounted() throws Exception {
    BlockingQueue<String> messages = new LinkedBlockingQueue<>();
    CompletableFuture<Void> outputResumed = new CompletableFuture<>();
    var output =
        new AppenderBase<ILoggingEvent>() {
          @Override
          protected void append(ILoggingEvent event) {
            messages.add(event.getFormattedMessage());
            outputResumed.join();
          }
        };
    output.start();
    var appender = new BoundedWaitAppender(output);
    appender.start();
    var context = new LoggerContext();
    context.setMDCAdapter(new LogbackMDCAdapter());
    Logger logger = context.getLogger("test");
    logger.addAppender(appender);

    logger.warn("first");
    assertThat(messages.take()).isEqualTo("first");
    for (int index = 0; index < BoundedWaitAppender.MAX_QUEUED_COUNT + 7; index++) {
      logger.warn("index={}", index);
    }
    outputResumed.complete(null);

    for (int index = 0; index < BoundedWaitAppender.MAX_QUEUED_COUNT; index++) {
      assertThat(messages.take()).isEqualTo("index=" + index);
    }
    assertThat(messages.take()).endsWith("droppedLines=7");
  }
}
