package io.qjfs.blocks;

/** Reusable objects of the calling thread, shared by all block managers. */
record ThreadBuffers(BlockRecord block, ReportDecoder decoder, LocatedBlockEncoder encoder) {
  private static final ThreadLocal<ThreadBuffers> BUFFERS =
      ThreadLocal.withInitial(
          () ->
              new ThreadBuffers(new BlockRecord(), new ReportDecoder(), new LocatedBlockEncoder()));

  static ThreadBuffers getBuffers() {
    return BUFFERS.get();
  }
}
