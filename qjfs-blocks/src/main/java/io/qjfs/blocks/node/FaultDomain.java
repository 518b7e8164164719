package io.qjfs.blocks.node;

import java.util.List;

/**
 * A rack and the zone that contains it. The location {@code /east/7} is a rack of the zone {@code
 * /east}, and the location {@code /7} has the empty zone.
 */
public record FaultDomain(String zone, String rack) {
  /** The widest kind of boundary between some nodes, in ascending order. */
  public enum Spread {
    NONE,
    RACKS,
    ZONES;

    public boolean isReachedBy(List<StorageNode> nodes) {
      return computeSpread(nodes).compareTo(this) >= 0;
    }
  }

  /** Accepts a location with or without its leading slash. */
  public static FaultDomain parseLocation(String location) {
    String rack = location.startsWith("/") ? location : "/" + location;
    return new FaultDomain(rack.substring(0, rack.lastIndexOf('/')).intern(), rack.intern());
  }

  FaultDomain removeZone() {
    return new FaultDomain("", rack);
  }

  public static Spread computeSpread(List<StorageNode> nodes) {
    Spread widest = Spread.NONE;
    for (int i = 1; i < nodes.size() && widest != Spread.ZONES; i++) {
      Spread spread = nodes.getFirst().getDomain().computeSpreadTo(nodes.get(i).getDomain());
      widest = spread == Spread.NONE ? widest : spread;
    }
    return widest;
  }

  public Spread computeSpreadTo(FaultDomain other) {
    if (!zone.equals(other.zone)) {
      return Spread.ZONES;
    }
    return rack.equals(other.rack) ? Spread.NONE : Spread.RACKS;
  }

  /** Returns the name that differs between two nodes with {@code spread}. */
  public String getName(Spread spread) {
    return spread == Spread.ZONES ? zone : rack;
  }
}
