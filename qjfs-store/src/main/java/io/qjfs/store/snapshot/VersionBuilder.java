package io.qjfs.store.snapshot;

import io.qjfs.store.version.LatestVersion;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Fills empty {@code Tables} from chunks. Invalid ones cause a {@code StoreFormatException}. */
public interface VersionBuilder {
  /** Called on many threads, in any order. */
  void addChunk(int chunkType, ByteBuffer chunk);

  LatestVersion buildLatestVersion(int threadCount) throws IOException;

  /** Releases temporary memory. */
  default void close() {}
}
