package io.qjfs.bench.driver;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** Counts and latencies of the calls that finished in a period. Not thread-safe. */
public final class Measurement {
  private static final long HIGHEST_MICROS = TimeUnit.HOURS.toMicros(1);
  private static final int MAXIMUM_ERROR_SAMPLES = 10;
  private static final CallType[] CALL_TYPES = CallType.values();

  private final Histogram[] latencies = new Histogram[CALL_TYPES.length];
  private final Histogram startDelays = createHistogram();
  private final LatencyTimeline establishedTimeline = new LatencyTimeline();
  private final LatencyTimeline newClientTimeline = new LatencyTimeline();
  private final List<String> errorSamples = new ArrayList<>();
  private SlowestCall slowestCall = new SlowestCall(CallType.OTHER_READ, 0, 0);
  private long operationCount;
  private long retryCount;
  private long timeoutCount;
  private long wrongAnswerCount;
  private long failedCallCount;

  /** The call with the highest latency. */
  public record SlowestCall(CallType type, long dueNanos, long micros) {}

  public Measurement() {
    Arrays.setAll(latencies, _ -> createHistogram());
  }

  private static Histogram createHistogram() {
    return new Histogram(HIGHEST_MICROS, 2);
  }

  private static long toMicros(long nanos) {
    return Math.clamp(nanos / 1000, 1, HIGHEST_MICROS);
  }

  void recordCall(CallType type, long dueNanos, long endNanos, boolean isEstablished) {
    long micros = toMicros(endNanos - dueNanos);
    latencies[type.ordinal()].recordValue(micros);
    (isEstablished ? establishedTimeline : newClientTimeline).recordLatency(dueNanos, micros);
    if (micros > slowestCall.micros()) {
      slowestCall = new SlowestCall(type, dueNanos, micros);
    }
  }

  void recordStartDelay(long nanos) {
    startDelays.recordValue(toMicros(nanos));
  }

  void recordOperation() {
    operationCount++;
  }

  void recordRetry() {
    retryCount++;
  }

  void recordTimeout() {
    timeoutCount++;
  }

  public void recordWrongAnswer(String description) {
    wrongAnswerCount++;
    addErrorSample("Wrong answer: " + description);
  }

  void recordFailedCall(String description) {
    failedCallCount++;
    addErrorSample("Failed call: " + description);
  }

  private void addErrorSample(String description) {
    if (errorSamples.size() < MAXIMUM_ERROR_SAMPLES) {
      errorSamples.add(description);
    }
  }

  /** Adds everything that {@code other} has recorded, and returns this measurement. */
  public Measurement addMeasurement(Measurement other) {
    for (int index = 0; index < latencies.length; index++) {
      latencies[index].add(other.latencies[index]);
    }
    startDelays.add(other.startDelays);
    establishedTimeline.addTimeline(other.establishedTimeline);
    newClientTimeline.addTimeline(other.newClientTimeline);
    if (other.slowestCall.micros() > slowestCall.micros()) {
      slowestCall = other.slowestCall;
    }
    operationCount += other.operationCount;
    retryCount += other.retryCount;
    timeoutCount += other.timeoutCount;
    addErrors(other);
    return this;
  }

  /** Adds only the wrong answers and failed calls of {@code other}. */
  public void addErrors(Measurement other) {
    wrongAnswerCount += other.wrongAnswerCount;
    failedCallCount += other.failedCallCount;
    other.errorSamples.forEach(this::addErrorSample);
  }

  /** Returns the latencies in microseconds, counted from when each call was due. */
  public Histogram getLatencies(Predicate<CallType> filter) {
    Histogram sum = createHistogram();
    Arrays.stream(CALL_TYPES).filter(filter).forEach(type -> sum.add(latencies[type.ordinal()]));
    return sum;
  }

  public double getReadMillis(double percentile) {
    return getLatencies(type -> !type.isChange()).getValueAtPercentile(percentile) / 1e3;
  }

  public double getChangeMillis(double percentile) {
    return getLatencies(CallType::isChange).getValueAtPercentile(percentile) / 1e3;
  }

  public double getP99Millis() {
    return getLatencies(_ -> true).getValueAtPercentile(99) / 1e3;
  }

  /** Returns how late the driver started operations. The latencies include this delay. */
  public double getStartDelayMillis(double percentile) {
    return startDelays.getValueAtPercentile(percentile) / 1e3;
  }

  public double getMaximumMillis() {
    return slowestCall.micros() / 1e3;
  }

  public SlowestCall getSlowestCall() {
    return slowestCall;
  }

  public LatencyTimeline getTimeline() {
    var timeline = new LatencyTimeline();
    timeline.addTimeline(establishedTimeline);
    timeline.addTimeline(newClientTimeline);
    return timeline;
  }

  /** Omits the calls that were due before their client's first reply. */
  public LatencyTimeline getEstablishedTimeline() {
    return establishedTimeline;
  }

  public long getOperationCount() {
    return operationCount;
  }

  public long getCallCount() {
    return Arrays.stream(latencies).mapToLong(Histogram::getTotalCount).sum();
  }

  public long getRetryCount() {
    return retryCount;
  }

  /** Returns the number of attempts that ended with a read timeout. */
  public long getTimeoutCount() {
    return timeoutCount;
  }

  public long getWrongAnswerCount() {
    return wrongAnswerCount;
  }

  public long getFailedCallCount() {
    return failedCallCount;
  }

  /** Returns descriptions of the first few wrong answers and failed calls. */
  public List<String> getErrorSamples() {
    return List.copyOf(errorSamples);
  }
}
