// Time to safepoint beside busy threads; see journal/request-path.md.
// taskset -c 0,1 java SafepointDelay.java NICE BUSY_THREAD_COUNT
volatile long iterationCount;

void spin() {
  while (true) {
    iterationCount++;
  }
}

void spinAtNice(String nice) {
  try {
    String threadId = Path.of("/proc/thread-self").toRealPath().getFileName().toString();
    new ProcessBuilder("renice", "-n", nice, "-p", threadId).start().waitFor();
  } catch (IOException | InterruptedException e) {
    throw new IllegalStateException(e);
  }
  spin();
}

void main(String[] arguments) throws Exception {
  List<Process> competitors = new ArrayList<>();
  for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
    competitors.add(new ProcessBuilder("sh", "-c", "while :; do :; done").start());
  }
  for (int index = 0; index < 3; index++) {
    Thread.ofPlatform().daemon().start(() -> spinAtNice(arguments[0]));
  }
  long[] millis = new long[30];
  for (int index = 0; index < millis.length; index++) {
    Thread.sleep(300);
    long startNanos = System.nanoTime();
    Thread.getAllStackTraces();
    millis[index] = (System.nanoTime() - startNanos) / 1_000_000;
  }
  competitors.forEach(Process::destroy);
  Arrays.sort(millis);
  IO.println(
      "nice=%s: median %d ms, maximum %d ms".formatted(arguments[0], millis[15], millis[29]));
}
