package io.qjfs.server.metrics;

import io.qjfs.common.admin.AdminException;
import io.qjfs.protocol.RpcCall;
import io.qjfs.protocol.auth.Caller;
import io.qjfs.server.status.AdminApi;
import io.qjfs.server.status.AdminApi.CallLoad;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts calls by user, method and job, while an administrator asks for it. Thread-safe. */
public final class CallSampler {
  static final int MAX_METHOD_KEY_COUNT = 20_000;
  static final int MAX_JOB_KEY_COUNT = 5_000;
  private static final String OTHER_USERS = "(other users)";
  private static final Key OTHER_JOBS = new Key(OTHER_USERS, CallLoad.ALL, "(other jobs)");

  private record Key(String user, String method, String job) {}

  private record Sums(LongAdder callCount, LongAdder errorCount, LongAdder latencyNanos) {}

  /** Jobs have a table of their own, so that their number cannot displace a user. */
  private record Sample(Map<Key, Sums> methods, Map<Key, Sums> jobs) {}

  private final AtomicReference<@Nullable Sample> currentSample = new AtomicReference<>();

  void recordCall(RpcCall call, boolean isError, long latencyNanos) {
    Sample sample = currentSample.get();
    if (sample == null) {
      return;
    }
    Caller caller = call.getCaller();
    Key key = new Key(caller.user(), call.getMethod(), CallLoad.ALL);
    if (sample.methods().size() >= MAX_METHOD_KEY_COUNT && !sample.methods().containsKey(key)) {
      key = new Key(OTHER_USERS, key.method(), CallLoad.ALL);
    }
    addCall(sample.methods(), key, isError, latencyNanos);
    String jobName = caller.context() == null ? "" : JobNames.extractJobName(caller.context());
    if (!jobName.isEmpty()) {
      key = new Key(caller.user(), CallLoad.ALL, jobName);
      boolean fits = sample.jobs().size() < MAX_JOB_KEY_COUNT || sample.jobs().containsKey(key);
      addCall(sample.jobs(), fits ? key : OTHER_JOBS, isError, latencyNanos);
    }
  }

  /** Blocks for the duration of the request. */
  public AdminApi.TopReply sampleCalls(AdminApi.TopRequest request)
      throws AdminException, InterruptedException {
    startSample();
    AdminApi.TopReply reply;
    try {
      Thread.sleep(Duration.ofSeconds(request.seconds()));
    } finally {
      reply = finishSample();
    }
    return reply;
  }

  void startSample() throws AdminException {
    var sample = new Sample(new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    if (!currentSample.compareAndSet(null, sample)) {
      throw new AdminException(AdminException.CONFLICT, "Another 'qjfs admin top' is running");
    }
  }

  AdminApi.TopReply finishSample() {
    Sample sample = Objects.requireNonNull(currentSample.getAndSet(null));
    return new AdminApi.TopReply(listLoads(sample.methods()), listLoads(sample.jobs()));
  }

  private static void addCall(Map<Key, Sums> table, Key key, boolean isError, long latencyNanos) {
    Sums sums = table.get(key);
    if (sums == null) {
      sums =
          table.computeIfAbsent(
              key, _ -> new Sums(new LongAdder(), new LongAdder(), new LongAdder()));
    }
    sums.callCount().increment();
    sums.errorCount().add(isError ? 1 : 0);
    sums.latencyNanos().add(latencyNanos);
  }

  private static List<CallLoad> listLoads(Map<Key, Sums> table) {
    return table.entrySet().stream()
        .map(
            entry ->
                new CallLoad(
                    entry.getKey().user(),
                    entry.getKey().method(),
                    entry.getKey().job(),
                    entry.getValue().callCount().sum(),
                    entry.getValue().errorCount().sum(),
                    entry.getValue().latencyNanos().sum() / 1000))
        .toList();
  }
}
