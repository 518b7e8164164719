package io.qjfs.blocks.node;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Orders locations by their distance from a client: its host, its rack, its zone and the rest. Each
 * group keeps the order of its additions. Reusable, not thread-safe.
 *
 * <p>A position holds the hashes of an address, a zone and a rack in 32, 15 and 15 bits. A
 * collision affects only the order. The two lowest bits are ignored.
 */
public final class NearestLocations {
  private static final int HASH_MASK = 0x7FFF;
  private static final int RACK_SHIFT = 2;
  private static final int ZONE_SHIFT = 17;

  private List<byte[]> locations = new ArrayList<>();
  private long clientPosition;
  private int hostEnd;
  private int rackEnd;
  private int zoneEnd;
  private int preferredEnd;

  /** An unknown {@code domain} matches no node's, because those have a zone hash above 0. */
  public static long encodePosition(int addressHash, @Nullable FaultDomain domain) {
    long position = (long) addressHash << Integer.SIZE;
    if (domain == null) {
      return position;
    }
    long zoneHash = 1L + Math.floorMod(domain.zone().hashCode(), HASH_MASK);
    long rackHash = domain.rack().hashCode() & HASH_MASK;
    return position | (zoneHash << ZONE_SHIFT) | (rackHash << RACK_SHIFT);
  }

  /** Starts to fill {@code output}, which must be empty. */
  public void beginBlock(long newClientPosition, List<byte[]> output) {
    clientPosition = newClientPosition;
    locations = output;
    hostEnd = 0;
    rackEnd = 0;
    zoneEnd = 0;
    preferredEnd = 0;
  }

  public void addPreferredLocation(long position, byte[] encodedInfo) {
    long difference = position ^ clientPosition;
    int index = preferredEnd++;
    boolean isLocal = difference >>> Integer.SIZE == 0;
    if (isLocal || (int) difference >>> ZONE_SHIFT == 0) {
      index = zoneEnd++;
      if (isLocal || (int) difference >>> RACK_SHIFT == 0) {
        index = rackEnd++;
        if (isLocal) {
          index = hostEnd++;
        }
      }
    }
    if (index == locations.size()) {
      locations.add(encodedInfo);
    } else {
      locations.add(index, encodedInfo);
    }
  }

  /** Adds a location that follows all preferred ones, whatever its distance. */
  public void addFallbackLocation(byte[] encodedInfo) {
    locations.add(encodedInfo);
  }
}
