import io.qjfs.common.memory.HeapCommitter;
import io.qjfs.common.memory.HeapPreallocator;

/** Grows the heap by 1.5 GiB, and prints the longest delay of a thread that allocates a little. */
volatile byte[] message;

void main(String[] arguments) throws InterruptedException {
  HeapCommitter.commitHeap();
  if (arguments[0].equals("on")) {
    Thread.ofPlatform().daemon().start(HeapPreallocator::maintainReserve);
  }
  Thread.sleep(2000);
  List<byte[]> arrays = new ArrayList<>();
  while (arrays.size() < 1100) {
    arrays.add(new byte[1 << 20]);
  }
  Thread grower =
      Thread.ofPlatform()
          .start(
              () -> {
                while (arrays.size() < 2700) {
                  arrays.add(new byte[1 << 20]);
                  LockSupport.parkNanos(5_000_000);
                }
              });
  long maxNanos = 0;
  while (grower.isAlive()) {
    long startNanos = System.nanoTime();
    message = new byte[50_000];
    Thread.sleep(1);
    maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
  }
  IO.println("%s: maxDelayMillis=%d".formatted(arguments[0], maxNanos / 1_000_000));
}
