package io.qjfs.common.config;

import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the text of one value according to the key's declared type, never by YAML's inference. */
final class ScalarParser {
  private static final Pattern INTEGER = Pattern.compile("-?(0|[1-9][0-9]{0,17})");
  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]+(\\.[0-9]+)?");
  private static final Pattern DURATION = Pattern.compile("([0-9]{1,9}) ?(ms|s|m|h|d)");
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  private final Path baseDirectory;

  ScalarParser(Path baseDirectory) {
    this.baseDirectory = baseDirectory;
  }

  /** Throws an {@link IllegalArgumentException} that states the expected form. */
  Object parseValue(Class<?> type, String text) {
    if (type == String.class) {
      return text;
    } else if (type == Path.class) {
      return baseDirectory.resolve(text).normalize();
    } else if (type == long.class || type == Long.class) {
      return parseLong(text);
    } else if (type == int.class || type == Integer.class) {
      return parseInt(text);
    } else if (type == double.class) {
      return Double.valueOf(matchText(DECIMAL, text, "a decimal number, such as 0.5").group());
    } else if (type == boolean.class || type == Boolean.class) {
      return parseChoice(List.of(true, false), text);
    } else if (type.isEnum()) {
      return parseChoice(List.of(type.getEnumConstants()), text);
    } else if (type == Duration.class) {
      return parseDuration(text);
    } else if (type == Subnet.class) {
      return Subnet.parse(text);
    }
    throw new IllegalStateException("Unsupported configuration type: " + type);
  }

  private static long parseLong(String text) {
    return Long.parseLong(
        matchText(INTEGER, text, "a decimal integer without separators or leading zeros").group());
  }

  private static int parseInt(String text) {
    long value = parseLong(text);
    if (value != (int) value) {
      throw new IllegalArgumentException("expected a 32-bit integer");
    }
    return (int) value;
  }

  private static Object parseChoice(List<?> choices, String text) {
    List<String> names =
        choices.stream()
            .map(choice -> choice.toString().toLowerCase(Locale.ROOT).replace('_', '-'))
            .toList();
    int index = names.indexOf(text.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw new IllegalArgumentException("expected " + String.join(" or ", names));
    }
    return choices.get(index);
  }

  private static Duration parseDuration(String text) {
    Matcher matcher = matchText(DURATION, text, "an integer with the unit ms, s, m, h or d");
    ChronoUnit unit =
        switch (matcher.group(2)) {
          case "ms" -> ChronoUnit.MILLIS;
          case "s" -> ChronoUnit.SECONDS;
          case "m" -> ChronoUnit.MINUTES;
          case "h" -> ChronoUnit.HOURS;
          default -> ChronoUnit.DAYS;
        };
    Duration duration = Duration.of(Long.parseLong(matcher.group(1)), unit);
    if (duration.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException("expected at most " + MAX_DURATION.toDays() + "d");
    }
    return duration;
  }

  private static Matcher matchText(Pattern pattern, String text, String expectedForm) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("expected " + expectedForm);
    }
    return matcher;
  }
}
