package io.qjfs.common.memory;

import io.qjfs.common.Libc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/** Passes one {@link RetainedMemory} from each imagined process to the next. */
public final class TestProcess implements AutoCloseable {
  private RetainedMemory memory = RetainedMemory.create();

  /** Stands for the keeper. */
  private final int descriptor = Libc.open(memory.getDescriptorPath(), 0);

  public TestProcess() throws IOException {}

  public RetainedMemory getMemory() {
    return memory;
  }

  /** {@code unmapRegions} closes every region, and writes to none. */
  public RetainedMemory restart(Runnable unmapRegions) throws IOException {
    memory.detachRegions();
    unmapRegions.run();
    memory.close();
    memory = RetainedMemory.open(Path.of("/proc/self/fd/" + descriptor), Duration.ofMinutes(1));
    return memory;
  }

  /** Unlocks the memory, and returns the path through which a real process can open it. */
  Path releaseMemory() {
    memory.close();
    return Path.of("/proc/%s/fd/%s".formatted(ProcessHandle.current().pid(), descriptor));
  }

  @Override
  public void close() {
    memory.close();
    Libc.close(descriptor);
  }
}
