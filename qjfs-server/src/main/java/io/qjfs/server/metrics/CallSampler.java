package io.qjfs.server.metrics;

import io.qjfs.common.admin.AdminException;
import io.qjfs.protocol.RpcCall;
import io.qjfs.server.status.AdminApi;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts calls by user and method, while an administrator asks for it. Thread-safe. */
public final class CallSampler {
  private static final int MAX_KEY_COUNT = 20_000;
  private static final String OTHER_USERS = "(other users)";

  private record Key(String user, String method) {}

  private record Sums(LongAdder callCount, LongAdder errorCount, LongAdder latencyNanos) {}

  private final AtomicReference<@Nullable Map<Key, Sums>> currentSample = new AtomicReference<>();

  void recordCall(RpcCall call, boolean isError, long latencyNanos) {
    Map<Key, Sums> sample = currentSample.get();
    if (sample == null) {
      return;
    }
    Key key = new Key(call.getCaller().user(), call.getMethod());
    Sums sums = sample.get(key);
    if (sums == null) {
      sums =
          sample.computeIfAbsent(
              sample.size() < MAX_KEY_COUNT ? key : new Key(OTHER_USERS, key.method()),
              _ -> new Sums(new LongAdder(), new LongAdder(), new LongAdder()));
    }
    sums.callCount().increment();
    sums.errorCount().add(isError ? 1 : 0);
    sums.latencyNanos().add(latencyNanos);
  }

  /** Blocks for the duration of the request. */
  public AdminApi.TopReply sampleCalls(AdminApi.TopRequest request)
      throws AdminException, InterruptedException {
    Map<Key, Sums> sample = new ConcurrentHashMap<>();
    if (!currentSample.compareAndSet(null, sample)) {
      throw new AdminException(AdminException.CONFLICT, "Another 'qjfs admin top' is running");
    }
    try {
      Thread.sleep(Duration.ofSeconds(request.seconds()));
    } finally {
      currentSample.set(null);
    }
    List<AdminApi.CallLoad> loads = new ArrayList<>();
    sample.forEach(
        (key, sums) ->
            loads.add(
                new AdminApi.CallLoad(
                    key.user(),
                    key.method(),
                    sums.callCount().sum(),
                    sums.errorCount().sum(),
                    sums.latencyNanos().sum() / 1000)));
    return new AdminApi.TopReply(loads);
  }
}
