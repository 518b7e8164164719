package io.qjfs.blocks;

/** Reusable objects of the calling thread, shared by all block managers. */
record ThreadBuffers(
    BlockRecord block,
    ReportDecoder decoder,
    ReplicaBatch deferredBatch,
    LocatedBlockEncoder encoder) {
  private static final ThreadLocal<ThreadBuffers> BUFFERS =
      ThreadLocal.withInitial(
          () ->
              new ThreadBuffers(
                  new BlockRecord(),
                  new ReportDecoder(),
                  new ReplicaBatch(),
                  new LocatedBlockEncoder()));

  static ThreadBuffers getBuffers() {
    return BUFFERS.get();
  }
}
