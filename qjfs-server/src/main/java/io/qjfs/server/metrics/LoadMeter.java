package io.qjfs.server.metrics;

import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.protocol.auth.CallerContext;
import io.qjfs.server.status.UsageStatus.Load;
import io.qjfs.server.status.UsageStatus.MethodCalls;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.concurrent.ManyToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Counts all calls by method, and ranks users and jobs from a random sample of the calls. A call
 * that is not sampled touches only the memory of its own event loop. See journal/load-by-user.md.
 */
public final class LoadMeter {
  static final int SAMPLES_PER_SECOND = 1000;
  private static final int SAMPLE_QUEUE_CAPACITY = 4096;

  // Indexes of a method's counters.
  private static final int CALL_COUNT = 0;
  private static final int ERROR_COUNT = 1;
  private static final int LATENCY_NANOS = 2;

  private record Sample(String user, @Nullable CallerContext context, int callCount) {}

  private final List<Recorder> recorders = new CopyOnWriteArrayList<>();
  private final ManyToOneConcurrentArrayQueue<Sample> samples =
      new ManyToOneConcurrentArrayQueue<>(SAMPLE_QUEUE_CAPACITY);
  private final RateRanking users = new RateRanking();
  private final RateRanking jobs = new RateRanking();

  /** The mean number of calls that a sample stands for. */
  private volatile int samplingInterval = 1;

  private volatile Load load = new Load(Map.of(), 0, List.of(), List.of());
  private MethodCalls previousTotal = MethodCalls.NONE;

  /** Records the calls of one thread. */
  final class Recorder {
    private final Map<String, AtomicLongArray> countersByMethod = new ConcurrentHashMap<>();
    private final SplittableRandom random = new SplittableRandom(recorders.size());
    private int unsampledCount;
    private int nextSampleCount = 1;

    void recordCall(RpcCall call, boolean isError, long latencyNanos) {
      AtomicLongArray counters =
          countersByMethod.computeIfAbsent(
              call.getMethod(), _ -> new AtomicLongArray(LATENCY_NANOS + 1));
      addToCounter(counters, CALL_COUNT, 1);
      addToCounter(counters, ERROR_COUNT, isError ? 1 : 0);
      addToCounter(counters, LATENCY_NANOS, latencyNanos);
      if (++unsampledCount >= nextSampleCount) {
        Caller caller = call.getCaller();
        samples.offer(new Sample(caller.user(), caller.context(), unsampledCount));
        unsampledCount = 0;
        // A fixed interval could fall in step with a periodic workload.
        nextSampleCount = random.nextInt(1, 2 * samplingInterval);
      }
    }
  }

  private static void addToCounter(AtomicLongArray counters, int index, long delta) {
    counters.setOpaque(index, counters.getPlain(index) + delta);
  }

  Recorder createRecorder() {
    Recorder recorder = new Recorder();
    recorders.add(recorder);
    return recorder;
  }

  /** One thread calls it every second. */
  void closeInterval() {
    samples.drain(this::addSample);
    Map<String, MethodCalls> methods = new TreeMap<>();
    for (Recorder recorder : recorders) {
      recorder.countersByMethod.forEach(
          (method, counters) ->
              methods.merge(
                  method,
                  new MethodCalls(
                      counters.getOpaque(CALL_COUNT),
                      counters.getOpaque(ERROR_COUNT),
                      counters.getOpaque(LATENCY_NANOS) / 1000),
                  MethodCalls::addCalls));
    }
    MethodCalls total = methods.values().stream().reduce(MethodCalls.NONE, MethodCalls::addCalls);
    long callCount = total.callCount() - previousTotal.callCount();
    long meanLatencyMicros =
        (total.latencyMicros() - previousTotal.latencyMicros()) / Math.max(1, callCount);
    previousTotal = total;
    samplingInterval = Math.clamp(callCount / SAMPLES_PER_SECOND, 1, 1 << 20);
    load = new Load(methods, meanLatencyMicros, users.closeInterval(), jobs.closeInterval());
  }

  public Load getLoad() {
    return load;
  }

  private void addSample(Sample sample) {
    users.addCalls(sample.user(), sample.callCount());
    String jobName = sample.context() == null ? "" : JobNames.extractJobName(sample.context());
    if (!jobName.isEmpty()) {
      jobs.addCalls(jobName, sample.callCount());
    }
  }
}
