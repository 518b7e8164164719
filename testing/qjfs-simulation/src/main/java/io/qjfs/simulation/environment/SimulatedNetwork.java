package io.qjfs.simulation.environment;

import static io.qjfs.simulation.environment.SimulationEnvironment.MILLISECOND;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** Latency and one-way partitions between named hosts. */
public final class SimulatedNetwork {
  private static final long RETRANSMISSION_NANOS = 200 * MILLISECOND;

  /** The state of one direction between two hosts. */
  private static final class Route {
    long blockedUntilNanos;
  }

  private record Delay(long delayNanos, long untilNanos) {}

  private final SimulationEnvironment environment;
  private final long maxLatencyNanos;
  private final Map<List<String>, Route> routes = new HashMap<>();
  private final Map<String, Delay> hostDelays = new HashMap<>();

  public SimulatedNetwork(SimulationEnvironment environment, long maxLatencyNanos) {
    this.environment = environment;
    this.maxLatencyNanos = maxLatencyNanos;
  }

  /** Holds back what {@code source} sends to {@code target}, as TCP does while it retransmits. */
  public void blockRoute(String source, String target, long untilNanos) {
    Route route = getRoute(source, target);
    route.blockedUntilNanos = Math.max(route.blockedUntilNanos, untilNanos);
  }

  /** Ends {@link #blockRoute} early. Held packets arrive at their next retransmission. */
  public void unblockRoute(String source, String target) {
    getRoute(source, target).blockedUntilNanos = 0;
  }

  /** Adds {@code delayNanos} to the latency of everything that {@code source} sends. */
  public void delayHost(String source, long delayNanos, long untilNanos) {
    hostDelays.put(source, new Delay(delayNanos, untilNanos));
  }

  /** Creates one direction of a connection, which delivers on {@code receiver}. */
  public Executor createPipe(String source, String target, SimulatedThread receiver) {
    return new Pipe(source, getRoute(source, target), receiver);
  }

  /** Delivers on {@code receiver}, unless the route is blocked. Draws no random number. */
  public void sendDatagram(
      String source, String target, SimulatedThread receiver, Runnable delivery) {
    if (getRoute(source, target).blockedUntilNanos <= environment.getTimeNanos()) {
      environment.schedule(
          maxLatencyNanos + getHostDelayNanos(source), () -> receiver.dispatchEvent(delivery));
    }
  }

  private long getHostDelayNanos(String source) {
    Delay delay = hostDelays.get(source);
    return delay != null && environment.getTimeNanos() < delay.untilNanos()
        ? delay.delayNanos()
        : 0;
  }

  private Route getRoute(String source, String target) {
    return routes.computeIfAbsent(List.of(source, target), _ -> new Route());
  }

  private record Packet(long arrivalNanos, Runnable delivery) {}

  /** Ordered within itself, but not relative to other pipes on the same route. */
  private final class Pipe implements Executor {
    private final String source;
    private final Route route;
    private final SimulatedThread receiver;
    private final Deque<Packet> packets = new ArrayDeque<>();

    Pipe(String source, Route route, SimulatedThread receiver) {
      this.source = source;
      this.route = route;
      this.receiver = receiver;
    }

    @Override
    public void execute(Runnable delivery) {
      long latencyNanos =
          environment.getRandom().nextLong(maxLatencyNanos / 4, maxLatencyNanos)
              + getHostDelayNanos(source);
      packets.add(new Packet(environment.getTimeNanos() + latencyNanos, delivery));
      if (packets.size() == 1) {
        environment.schedule(latencyNanos, this::deliverPacket);
      }
    }

    private void deliverPacket() {
      long blockedNanos = route.blockedUntilNanos - environment.getTimeNanos();
      if (blockedNanos > 0) {
        environment.schedule(
            Math.min(blockedNanos, RETRANSMISSION_NANOS)
                + environment.getRandom().nextLong(10 * maxLatencyNanos),
            this::deliverPacket);
        return;
      }
      Packet packet = packets.remove();
      if (!packets.isEmpty()) {
        environment.schedule(
            Math.max(0, packets.element().arrivalNanos() - environment.getTimeNanos()),
            this::deliverPacket);
      }
      receiver.dispatchEvent(packet.delivery());
    }
  }
}
