package io.qjfs.server.forwarding;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Connects an event loop to the threads that read and write blocking streams. Thread-safe. */
final class StreamChannel implements ForwardingChannel {
  /** Silence of the peer, or of the own event loop, after which a channel fails. */
  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final long HEARTBEAT_INTERVAL_MILLIS = 500;

  /** Ends a batch, and makes the channel unwritable. */
  private static final int BATCH_BYTES = 1 << 20;

  /** Calls are bounded by {@link CallSender}, and replies to reads by {@link #isWritable}. */
  private final BlockingQueue<byte[]> unsentMessages = new LinkedBlockingQueue<>();

  private final AtomicLong unsentBytes = new AtomicLong();
  private volatile boolean isOpen = true;

  @Override
  public void sendMessage(ForwardingMessage message) {
    var encoding = new ByteArrayOutputStream(256);
    try {
      ForwardingCodec.writeMessage(new DataOutputStream(encoding), message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (isOpen) {
      unsentBytes.addAndGet(encoding.size());
      unsentMessages.add(encoding.toByteArray());
    }
  }

  @Override
  public boolean isWritable() {
    return unsentBytes.get() < BATCH_BYTES;
  }

  @Override
  public void close() {
    isOpen = false;
    unsentMessages.clear();
  }

  boolean isOpen() {
    return isOpen;
  }

  /** Waits for messages and returns them as a batch, which is empty if a heartbeat is due. */
  byte[] takeBatch() throws InterruptedException {
    var batch = new ByteArrayOutputStream();
    byte[] message = unsentMessages.poll(HEARTBEAT_INTERVAL_MILLIS, MILLISECONDS);
    while (message != null) {
      batch.writeBytes(message);
      message = batch.size() < BATCH_BYTES ? unsentMessages.poll() : null;
    }
    unsentBytes.addAndGet(-batch.size());
    batch.write(ForwardingCodec.END_OF_BATCH);
    return batch.toByteArray();
  }

  /** Reads one batch, and waits until {@code listener} has handled it. */
  static void deliverBatch(DataInputStream input, Listener listener)
      throws IOException, InterruptedException {
    List<ForwardingMessage> messages = new ArrayList<>();
    ForwardingMessage message = ForwardingCodec.readMessage(input);
    while (message != null) {
      messages.add(message);
      message = ForwardingCodec.readMessage(input);
    }
    var handled = new CountDownLatch(1);
    listener
        .getExecutor()
        .execute(
            () -> {
              messages.forEach(listener::handleMessage);
              handled.countDown();
            });
    if (!handled.await(TIMEOUT.toMillis(), MILLISECONDS)) {
      throw new IOException("The event loop has not handled a batch: timeout=" + TIMEOUT);
    }
  }
}
