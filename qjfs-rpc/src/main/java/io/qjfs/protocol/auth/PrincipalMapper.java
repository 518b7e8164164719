package io.qjfs.protocol.auth;

import io.qjfs.protocol.wire.ErrorType;
import io.qjfs.protocol.wire.RemoteError;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps Kerberos principals to short user names with Hadoop's auth_to_local rules. Immutable. */
public final class PrincipalMapper {
  private static final Pattern PRINCIPAL_SYNTAX =
      Pattern.compile("(?<primary>[^/@]+)(?:/(?<instance>[^/@]+))?(?:@(?<realm>[^/@]+))?");
  private static final Pattern RULE_SYNTAX =
      Pattern.compile(
          "RULE:\\[(?<count>[12]):(?<format>[^]]*)](?:\\((?<filter>.*?)\\))?"
              + "(?:s/(?<search>[^/]*)/(?<replacement>[^/]*)/(?<global>g)?)?/?(?<lower>L)?");
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d*)");

  /** Maps every principal, of any realm, to its first component. */
  public static final PrincipalMapper FIRST_COMPONENT =
      new PrincipalMapper(List.of(parts -> parts.get(1)));

  @FunctionalInterface
  private interface Rule {
    /** Maps the realm followed by the components, or returns null if the rule does not apply. */
    @Nullable String mapParts(List<String> parts);
  }

  private final List<Rule> rules;

  private PrincipalMapper(List<Rule> rules) {
    this.rules = rules;
  }

  /**
   * Parses rules of the forms {@code DEFAULT} and {@code
   * RULE:[n:format](filter)s/search/replacement/g/L}.
   *
   * @throws IllegalArgumentException naming the invalid rule
   */
  public static PrincipalMapper parseRules(List<String> ruleTexts, String defaultRealm) {
    List<Rule> rules = new ArrayList<>();
    for (String text : ruleTexts) {
      try {
        rules.add(parseRule(text.strip(), defaultRealm));
      } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
        throw new IllegalArgumentException(
            "Invalid principal rule '" + text + "': " + e.getMessage(), e);
      }
    }
    return new PrincipalMapper(rules);
  }

  private static Rule parseRule(String text, String defaultRealm) {
    if (text.equals("DEFAULT")) {
      return parts -> parts.getFirst().equals(defaultRealm) ? parts.get(1) : null;
    }
    Matcher syntax = RULE_SYNTAX.matcher(text);
    if (!syntax.matches()) {
      throw new IllegalArgumentException(
          "expected DEFAULT or RULE:[n:format](filter)s/search/replacement/");
    }
    int partCount = Integer.parseInt(syntax.group("count")) + 1;
    String format = syntax.group("format");
    Pattern filter =
        syntax.group("filter") == null ? null : Pattern.compile(syntax.group("filter"));
    Pattern search =
        syntax.group("search") == null ? null : Pattern.compile(syntax.group("search"));
    String replacement = syntax.group("replacement");
    boolean global = syntax.group("global") != null;
    boolean lowerCase = syntax.group("lower") != null;
    checkParameters(format, partCount - 1);
    if (search != null) {
      checkParameters(replacement.replace("\\$", ""), search.matcher("").groupCount());
    }
    return parts -> {
      if (parts.size() != partCount) {
        return null;
      }
      String name =
          PARAMETER
              .matcher(format)
              .replaceAll(
                  match -> Matcher.quoteReplacement(parts.get(Integer.parseInt(match.group(1)))));
      if (filter != null && !filter.matcher(name).matches()) {
        return null;
      }
      if (search != null) {
        Matcher matcher = search.matcher(name);
        name = global ? matcher.replaceAll(replacement) : matcher.replaceFirst(replacement);
      }
      return lowerCase ? name.toLowerCase(Locale.ROOT) : name;
    };
  }

  private static void checkParameters(String template, int maxIndex) {
    Matcher matcher = PARAMETER.matcher(template);
    while (matcher.find()) {
      if (matcher.group(1).isEmpty() || Integer.parseInt(matcher.group(1)) > maxIndex) {
        throw new IllegalArgumentException(
            "parameter " + matcher.group() + " is outside the range $0..$" + maxIndex);
      }
    }
  }

  /** Applies the first matching rule. A name without a realm or an instance is already short. */
  public String getShortName(String principal) throws RemoteError {
    if (isShortName(principal)) {
      return principal;
    }
    Matcher matcher = PRINCIPAL_SYNTAX.matcher(principal);
    if (matcher.matches()) {
      List<String> parts = new ArrayList<>();
      parts.add(matcher.group("realm") == null ? "" : matcher.group("realm"));
      parts.add(matcher.group("primary"));
      if (matcher.group("instance") != null) {
        parts.add(matcher.group("instance"));
      }
      for (Rule rule : rules) {
        String name = rule.mapParts(parts);
        if (name != null) {
          if (name.isEmpty() || !isShortName(name)) {
            break;
          }
          return name;
        }
      }
    }
    throw new RemoteError(
        ErrorType.ACCESS_CONTROL, "No rule maps principal=" + principal + " to a short user name");
  }

  private static boolean isShortName(String name) {
    return name.indexOf('@') < 0 && name.indexOf('/') < 0;
  }
}
