package io.qjfs.store.encoding;

/** Growable ring buffer of longs, addressed by ever-increasing positions. Not thread-safe. */
public final class LongQueue {
  private static final int INITIAL_CAPACITY = 32;
  private static final int MAX_IDLE_CAPACITY = 1 << 18;

  private long[] elements = new long[INITIAL_CAPACITY];
  private long headPosition;
  private long tailPosition;

  public long getHeadPosition() {
    return headPosition;
  }

  public long getTailPosition() {
    return tailPosition;
  }

  public boolean isEmpty() {
    return headPosition == tailPosition;
  }

  public long getElement(long position) {
    return elements[(int) position & (elements.length - 1)];
  }

  public void addLast(long value) {
    if (tailPosition - headPosition == elements.length) {
      resizeArray(2 * elements.length);
    }
    elements[(int) tailPosition++ & (elements.length - 1)] = value;
  }

  /** Moves all elements to an empty queue, at the same positions, without copying them. */
  public void moveAllTo(LongQueue target) {
    long[] unusedArray = target.elements;
    target.elements = elements;
    target.headPosition = headPosition;
    target.tailPosition = tailPosition;
    elements = unusedArray;
    headPosition = tailPosition;
  }

  public long removeFirst() {
    return getElement(headPosition++);
  }

  /** Drops the elements before {@code position}, and the memory that a burst left behind. */
  public void discardBefore(long position) {
    headPosition = position;
    if (elements.length > MAX_IDLE_CAPACITY && tailPosition - position < MAX_IDLE_CAPACITY / 8) {
      resizeArray(MAX_IDLE_CAPACITY);
    }
  }

  /** Drops the elements at and after {@code position}. */
  public void discardFrom(long position) {
    tailPosition = position;
  }

  private void resizeArray(int capacity) {
    long[] resized = new long[capacity];
    for (long position = headPosition; position < tailPosition; position++) {
      resized[(int) position & (capacity - 1)] = getElement(position);
    }
    elements = resized;
  }
}
