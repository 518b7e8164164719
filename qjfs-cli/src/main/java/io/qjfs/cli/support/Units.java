package io.qjfs.cli.support;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;

/** Formats quantities for people. */
public final class Units {
  private static final List<String> BYTE_UNITS =
      List.of("B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB");

  private Units() {}

  public static String formatBytes(long byteCount) {
    if (byteCount < 1024) {
      return byteCount + " B";
    }
    int unitIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return "%.1f %s".formatted(byteCount / Math.pow(1024, unitIndex), BYTE_UNITS.get(unitIndex));
  }

  public static String formatMicros(long micros) {
    return "%.1f ms".formatted(micros / 1000.0);
  }

  public static String formatAge(long ageMillis) {
    Duration age = Duration.ofMillis(Math.max(0, ageMillis));
    if (age.toHours() >= 2) {
      return age.toHours() + " h ago";
    }
    return age.toMinutes() >= 2 ? age.toMinutes() + " min ago" : age.toSeconds() + " s ago";
  }

  public static String formatDigest(long digest) {
    return HexFormat.of().toHexDigits(digest);
  }
}
