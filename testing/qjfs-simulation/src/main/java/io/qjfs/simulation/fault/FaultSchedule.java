package io.qjfs.simulation.fault;

import io.qjfs.journal.protocol.Message;
import io.qjfs.simulation.cluster.ClusterObserver;
import io.qjfs.simulation.cluster.JournalConnection;
import io.qjfs.simulation.cluster.Node;
import io.qjfs.simulation.cluster.SimulatedCluster;
import io.qjfs.simulation.environment.World;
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
  private final World world;
  private final FaultInjector injector;
  private final long endNanos;
  private final List<FaultType> faultTypes;
  private final List<MessageFault> messageFaults;
  private final long meanIntervalNanos;
  private final long maxDurationNanos;
  private final Map<Class<?>, Double> triggerProbabilities = new HashMap<>();

  private FaultSchedule(SimulatedCluster cluster, long durationNanos) {
    this.cluster = cluster;
    world = cluster.getWorld();
    injector = new FaultInjector(cluster);
    endNanos = world.getTimeNanos() + durationNanos;
    faultTypes =
        drawWeightedSubset(List.of(FaultType.values()), world.getRandom().nextDouble(0.15, 0.8));
    messageFaults = drawWeightedSubset(List.of(MessageFault.values()), 0.6);
    meanIntervalNanos = world.drawLogUniform(30 * World.MILLISECOND, World.SECOND);
    maxDurationNanos = world.drawLogUniform(500 * World.MILLISECOND, 6 * World.SECOND);
  }

  /** Runs the cluster for {@code durationNanos} with faults, all of which end by then. */
  public static void runWithFaults(SimulatedCluster cluster, long durationNanos) {
    FaultSchedule schedule = new FaultSchedule(cluster, durationNanos);
    cluster.addObserver(schedule);
    schedule.scheduleNextFault();
    cluster.getWorld().runFor(durationNanos);
    schedule.injector.endFaults();
  }

  private <T> List<T> drawWeightedSubset(List<T> values, double probability) {
    List<T> subset = new ArrayList<>(List.of(world.drawElement(values)));
    for (T value : values) {
      if (world.drawBoolean(probability)) {
        subset.addAll(Collections.nCopies((int) world.drawLogUniform(1, 10), value));
      }
    }
    return subset;
  }

  private void scheduleNextFault() {
    world.schedule(
        world.getRandom().nextLong(2 * meanIntervalNanos),
        () -> {
          if (world.getTimeNanos() < endNanos) {
            injectFault(world.drawElement(cluster.getNodes()));
            scheduleNextFault();
          }
        });
  }

  private void injectFault(Node node) {
    if (world.getTimeNanos() < endNanos) {
      injector.injectFault(world.drawElement(faultTypes), node, drawDuration());
    }
  }

  private long drawDuration() {
    long minimumNanos = world.drawBoolean(0.5) ? 200 * World.MICROSECOND : 200 * World.MILLISECOND;
    return Math.min(
        world.drawLogUniform(minimumNanos, maxDurationNanos), endNanos - world.getTimeNanos());
  }

  @Override
  public void onMessage(JournalConnection connection, Message message) {
    double probability =
        triggerProbabilities.computeIfAbsent(
            message.getClass(), _ -> drawTriggerProbability(message));
    if (world.getTimeNanos() >= endNanos || !world.drawBoolean(probability)) {
      return;
    }
    MessageFault fault = world.drawElement(messageFaults);
    world.trace(() -> "message fault " + fault);
    world.countPath("message." + fault.name().toLowerCase(Locale.ROOT));
    switch (fault) {
      case NODE_FAULT -> {
        Node node = world.drawBoolean(0.5) ? connection.getSender() : connection.getReceiver();
        world.schedule(
            world.drawLogUniform(World.MICROSECOND, 10 * World.MILLISECOND),
            () -> injectFault(node));
      }
      case DELAY ->
          cluster
              .getNetwork()
              .blockRoute(
                  connection.getSender().getId(),
                  connection.getReceiver().getId(),
                  world.getTimeNanos() + drawDuration());
      case LOSS -> {
        connection.setNextCopyCount(0);
        world.schedule(drawDuration(), connection::resetConnection);
      }
      case DUPLICATE -> connection.setNextCopyCount(2);
      case RESET -> world.schedule(0, connection::resetConnection);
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
    return world.drawBoolean(0.4) ? world.getRandom().nextDouble(maximum) : 0;
  }
}
