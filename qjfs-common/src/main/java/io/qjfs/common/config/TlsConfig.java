package io.qjfs.common.config;

import java.nio.file.Path;
import java.util.List;
import javax.security.auth.x500.X500Principal;

/**
 * The {@code tls} section.
 *
 * @param directory holds {@code ca.crt}, and {@code NAME.crt} and {@code NAME.key} for each server
 *     ID and for {@code admin}
 * @param allowedSubjects distinguished names to accept in addition to those whose organizational
 *     unit is the cluster ID
 */
public record TlsConfig(@Default("tls") Path directory, List<String> allowedSubjects) {
  public TlsConfig {
    try {
      allowedSubjects =
          allowedSubjects.stream().map(subject -> new X500Principal(subject).getName()).toList();
    } catch (IllegalArgumentException e) {
      throw new InvalidValueException(
          "allowed-subjects",
          "expected distinguished names, such as \"CN=host,O=Site\": " + e.getMessage());
    }
  }
}
