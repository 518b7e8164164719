package io.qjfs.server.forwarding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.hadoop.thirdparty.protobuf.ByteString;
import org.junit.jupiter.api.Test;

/** The receiving end of a channel whose event loop runs no task. */
class StreamChannelTest implements ForwardingChannel.Listener {
  private final List<Runnable> tasks = new ArrayList<>();
  private final List<ForwardingMessage> sentMessages = new ArrayList<>();
  private final List<ForwardingMessage> handledMessages = new ArrayList<>();

  @Test
  void smallBatchesReachABusyEventLoopInOneIteration() throws InterruptedException {
    DataInputStream input = encodeBatches(1000, 100);
    assertThatThrownBy(() -> new StreamChannel().deliverBatches(input, this))
        .isInstanceOf(EOFException.class);
    tasks.forEach(Runnable::run);
    assertThat(handledMessages).isEqualTo(sentMessages);
  }

  @Test
  void readerStaysAtMostOneMebibyteAhead() throws InterruptedException {
    DataInputStream input = encodeBatches(10, 300_000);
    assertThatThrownBy(() -> new StreamChannel().deliverBatches(input, this))
        .hasMessageContaining("has not handled a batch");
    assertThat(tasks).hasSize(3);
  }

  private DataInputStream encodeBatches(int batchCount, int replyBytes)
      throws InterruptedException {
    var sender = new StreamChannel();
    var stream = new ByteArrayOutputStream();
    for (int sequence = 0; sequence < batchCount; sequence++) {
      sentMessages.add(
          new ForwardingMessage.Success(sequence, ByteString.copyFrom(new byte[replyBytes])));
      sender.sendMessage(sentMessages.getLast());
      stream.writeBytes(sender.takeBatch());
    }
    return new DataInputStream(new ByteArrayInputStream(stream.toByteArray()));
  }

  @Override
  public Executor getExecutor() {
    return tasks::add;
  }

  @Override
  public void handleMessage(ForwardingMessage message) {
    handledMessages.add(message);
  }

  @Override
  public void handleClose() {}
}
