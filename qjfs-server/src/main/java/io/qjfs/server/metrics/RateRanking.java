package io.qjfs.server.metrics;

import io.qjfs.server.status.UsageStatus.CallRate;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Exponential moving averages of the highest call rates by name. Not thread-safe. */
final class RateRanking {
  static final int MAX_RETAINED_COUNT = 1000;
  static final int MAX_REPORTED_COUNT = 20;

  /** The weight of the last second, for a time constant of 15 s. */
  private static final double WEIGHT = 1.0 / 15;

  private static final double MIN_RATE = 0.01;

  private final Map<String, Double> rates = new HashMap<>();

  void addCalls(String name, int callCount) {
    rates.merge(name, callCount * WEIGHT, Double::sum);
  }

  /** Ends a second, and returns the highest rates in descending order. */
  List<CallRate> closeInterval() {
    List<CallRate> ranking =
        rates.entrySet().stream()
            .filter(entry -> entry.getValue() >= MIN_RATE)
            .map(entry -> new CallRate(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingDouble(CallRate::callsPerSecond).reversed())
            .limit(MAX_RETAINED_COUNT)
            .toList();
    rates.clear();
    ranking.forEach(rate -> rates.put(rate.name(), rate.callsPerSecond() * (1 - WEIGHT)));
    return ranking.stream().limit(MAX_REPORTED_COUNT).toList();
  }

  int getRetainedCount() {
    return rates.size();
  }
}
