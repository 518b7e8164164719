package io.qjfs.common.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.security.auth.x500.X500Principal;

/**
 * The {@code tls} section.
 *
 * @param directory holds {@code ca.crt}, and {@code NAME.crt} and {@code NAME.key} for each server
 *     ID and for {@code admin}
 * @param subjects by NAME, the distinguished names of certificates from another authority
 * @param allowedSubjects without {@code subjects}, distinguished names of members, whose CN
 *     determines their role
 */
public record TlsConfig(
    @Default("tls") Path directory, Map<String, String> subjects, List<String> allowedSubjects) {
  public TlsConfig {
    subjects.forEach((name, subject) -> checkSubject("subjects." + name, subject));
    allowedSubjects.forEach(subject -> checkSubject("allowed-subjects", subject));
    if (!subjects.isEmpty() && !allowedSubjects.isEmpty()) {
      throw new InvalidValueException("allowed-subjects", "cannot be combined with tls.subjects");
    }
  }

  private static void checkSubject(String key, String subject) {
    try {
      var _ = new X500Principal(subject);
    } catch (IllegalArgumentException e) {
      throw new InvalidValueException(
          key, "expected distinguished names, such as \"CN=host,O=Site\": " + e.getMessage());
    }
  }
}
