package io.qjfs.simulation.fault;

import static io.qjfs.simulation.environment.SimulationEnvironment.MICROSECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;
import static io.qjfs.simulation.environment.SimulationEnvironment.SECOND;

import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.SimulationEnvironment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Draws faults until a deadline. Each run enables its own subset of fault types at its own rates,
 * so that some runs repeat a few types many times. Besides faults at random times, protocol
 * messages trigger faults, which reach windows that last microseconds.
 */
public final class FaultSchedule implements ClusterObserver {
  private enum MessageFault {
    NODE_FAULT,
    DELAY,
    LOSS,
    DUPLICATE,
    RESET
  }

  private final SimulatedCluster cluster;
  private final SimulationEnvironment environment;
  private final FaultInjector injector;
  private final long endNanos;
  private final List<FaultType> faultTypes;
  private final List<MessageFault> messageFaults;
  private final long meanIntervalNanos;
  private final long maxDurationNanos;
  private final Map<Class<?>, Double> triggerProbabilities = new HashMap<>();

  private FaultSchedule(SimulatedCluster cluster, long durationNanos) {
    this.cluster = cluster;
    environment = cluster.getEnvironment();
    injector = new FaultInjector(cluster);
    endNanos = environment.getTimeNanos() + durationNanos;
    faultTypes =
        drawWeightedSubset(
            List.of(FaultType.values()), environment.getRandom().nextDouble(0.15, 0.8));
    messageFaults = drawWeightedSubset(List.of(MessageFault.values()), 0.6);
    meanIntervalNanos = environment.drawLogUniform(30 * MILLISECOND, SECOND);
    maxDurationNanos = environment.drawLogUniform(500 * MILLISECOND, 6 * SECOND);
  }

  /** Runs the cluster for {@code durationNanos} with faults, all of which end by then. */
  public static void runWithFaults(SimulatedCluster cluster, long durationNanos) {
    FaultSchedule schedule = new FaultSchedule(cluster, durationNanos);
    cluster.addObserver(schedule);
    schedule.scheduleNextFault();
    cluster.getEnvironment().runFor(durationNanos);
    schedule.injector.endFaults();
  }

  private <T> List<T> drawWeightedSubset(List<T> values, double probability) {
    List<T> subset = new ArrayList<>(List.of(environment.drawElement(values)));
    for (T value : values) {
      if (environment.drawBoolean(probability)) {
        subset.addAll(Collections.nCopies((int) environment.drawLogUniform(1, 10), value));
      }
    }
    return subset;
  }

  private void scheduleNextFault() {
    environment.schedule(
        environment.getRandom().nextLong(2 * meanIntervalNanos),
        () -> {
          if (environment.getTimeNanos() < endNanos) {
            injectFault(environment.drawElement(cluster.getNodes()));
            scheduleNextFault();
          }
        });
  }

  private void injectFault(Node node) {
    if (environment.getTimeNanos() < endNanos) {
      injector.injectFault(environment.drawElement(faultTypes), node, drawDuration());
    }
  }

  private long drawDuration() {
    long minimumNanos = environment.drawBoolean(0.5) ? 200 * MICROSECOND : 200 * MILLISECOND;
    return Math.min(
        environment.drawLogUniform(minimumNanos, maxDurationNanos),
        endNanos - environment.getTimeNanos());
  }

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    double probability =
        triggerProbabilities.computeIfAbsent(
            message.getClass(), _ -> drawTriggerProbability(message));
    if (environment.getTimeNanos() >= endNanos || !environment.drawBoolean(probability)) {
      return;
    }
    MessageFault fault = environment.drawElement(messageFaults);
    environment.trace(() -> "message fault " + fault);
    environment.countPath("message." + fault.name().toLowerCase(Locale.ROOT));
    switch (fault) {
      case NODE_FAULT -> {
        Node node =
            environment.drawBoolean(0.5) ? connection.getSender() : connection.getReceiver();
        environment.schedule(
            environment.drawLogUniform(MICROSECOND, 10 * MILLISECOND), () -> injectFault(node));
      }
      case DELAY ->
          cluster
              .getNetwork()
              .blockRoute(
                  connection.getSender().getId(),
                  connection.getReceiver().getId(),
                  environment.getTimeNanos() + drawDuration());
      case LOSS -> {
        connection.setNextCopyCount(0);
        environment.schedule(drawDuration(), connection::resetConnection);
      }
      case DUPLICATE -> connection.setNextCopyCount(2);
      case RESET -> environment.schedule(0, connection::resetConnection);
    }
  }

  private double drawTriggerProbability(Message message) {
    double maximum =
        switch (message) {
          case Message.NewEpoch _,
              Message.Promise _,
              Message.OpenStream _,
              Message.StoreAdmissions _,
              Message.AdmissionsStored _,
              Message.Admit _,
              Message.SkipTo _,
              Message.Release _,
              Message.Repair _ ->
              0.4;
          case Message.Append _, Message.Synced _, Message.Fetch _, Message.Fetched _ -> 0.02;
          default -> 0.003;
        };
    return environment.drawBoolean(0.4) ? environment.getRandom().nextDouble(maximum) : 0;
  }
}
