package io.qjfs.server.watchdog;

import static io.qjfs.server.watchdog.CFunctions.MSG_NOSIGNAL;
import static io.qjfs.server.watchdog.CFunctions.callChecked;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * Passes duplicates of the server's descriptors to the monitor while the server is paused.
 *
 * <p>A request is an SCM_RIGHTS control message as data. The sender, a process that shares the
 * server's descriptor table, passes it to sendmsg(2), and then sends a message without descriptors
 * that ends the reply. Unlike pidfd_getfd(2), this needs no permission to trace the server.
 */
final class DescriptorChannel {
  /** The kernel's SCM_MAX_FD. */
  static final int MAX_BATCH_SIZE = 253;

  private static final int SOL_SOCKET = 1;
  private static final int SCM_RIGHTS = 1;

  // struct cmsghdr: size_t cmsg_len, int cmsg_level, int cmsg_type, and then the data.
  private static final long LEVEL_OFFSET = 8;
  private static final long TYPE_OFFSET = 12;
  private static final long DATA_OFFSET = 16;

  /** The index of msg_controllen among the 8-byte fields of struct msghdr. */
  private static final long CONTROL_LENGTH_INDEX = 5;

  private static final long HEADER_BYTES = 7 * Long.BYTES;
  private static final long CONTROL_BYTES = DATA_OFFSET + MAX_BATCH_SIZE * Integer.BYTES;

  private final int socket;
  private final MemorySegment payload;
  private final MemorySegment header;
  private final MemorySegment control;

  /** The end of the header from msg_controllen on, and the control message. It has no pointer. */
  private final MemorySegment request;

  DescriptorChannel(Arena arena, int socket) {
    this.socket = socket;
    payload = arena.allocate(1);
    header = arena.allocate(HEADER_BYTES + CONTROL_BYTES, Long.BYTES);
    control = header.asSlice(HEADER_BYTES);
    request = header.asSlice(CONTROL_LENGTH_INDEX * Long.BYTES);
    long vector = arena.allocateFrom(JAVA_LONG, payload.address(), payload.byteSize()).address();
    // msg_name, msg_namelen, msg_iov, msg_iovlen, msg_control
    header.copyFrom(MemorySegment.ofArray(new long[] {0, 0, vector, 1, control.address()}));
  }

  /** In the server: starts the process that answers the requests, and returns its PID. */
  int startSender(Arena arena) {
    var calls = new NativeCallSequence(arena);
    calls.addParentDeathSignal(CFunctions.SIGKILL);
    calls.addCall("recv", socket, request.address(), request.byteSize());
    calls.addCall("sendmsg", socket, header.address(), MSG_NOSIGNAL);
    calls.addCall("send", socket, payload.address(), payload.byteSize(), MSG_NOSIGNAL);
    return calls.startLoop(NativeCallSequence.CLONE_FILES);
  }

  /**
   * In the monitor: returns duplicates, which the caller closes, or none if the server has closed
   * one of {@code descriptors}.
   */
  synchronized int[] duplicateDescriptors(int[] descriptors) {
    long controlBytes = DATA_OFFSET + (long) descriptors.length * Integer.BYTES;
    header.setAtIndex(JAVA_LONG, CONTROL_LENGTH_INDEX, controlBytes);
    control.set(JAVA_LONG, 0, controlBytes);
    control.set(JAVA_INT, LEVEL_OFFSET, SOL_SOCKET);
    control.set(JAVA_INT, TYPE_OFFSET, SCM_RIGHTS);
    MemorySegment.copy(descriptors, 0, control, JAVA_INT, DATA_OFFSET, descriptors.length);
    callChecked("send", socket, request.address(), request.byteSize(), MSG_NOSIGNAL);
    int[] duplicates = receiveDescriptors();
    if (duplicates.length > 0 && receiveDescriptors().length > 0) {
      throw new IllegalStateException("The sender answered one request twice");
    }
    return duplicates;
  }

  private int[] receiveDescriptors() {
    header.setAtIndex(JAVA_LONG, CONTROL_LENGTH_INDEX, CONTROL_BYTES);
    callChecked("recvmsg", socket, header.address());
    if (header.getAtIndex(JAVA_LONG, CONTROL_LENGTH_INDEX) == 0) {
      return new int[0];
    }
    return control.asSlice(DATA_OFFSET, control.get(JAVA_LONG, 0) - DATA_OFFSET).toArray(JAVA_INT);
  }
}
