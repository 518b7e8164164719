package io.qjfs.cli.config;

import io.qjfs.cli.support.ConfigOptions;
import io.qjfs.cli.support.ExitCodes;
import io.qjfs.cli.support.OutputOptions;
import io.qjfs.cli.support.OwnershipCheck;
import io.qjfs.cli.support.TextTable;
import io.qjfs.common.Failures;
import io.qjfs.common.config.ClusterConfig;
import io.qjfs.common.config.ConfigException;
import io.qjfs.common.tls.CertificateAuthority;
import io.qjfs.common.tls.TlsIdentity;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code qjfs certificates} commands. */
@Command(
    name = "certificates",
    description = "Generate, renew and check the certificates for mutual TLS.",
    footer = "%nExample:%n  qjfs certificates generate")
public final class CertificatesCommand {
  private record CheckResult(String name, @Nullable Instant expiryTime, @Nullable String problem) {}

  @Spec private CommandSpec command = CommandSpec.create();

  @Command(
      name = "generate",
      description =
          "Create the certificate authority and each missing certificate in tls.directory.",
      footer = "%nExample:%n  qjfs certificates generate --renew --days 730")
  int generateCertificates(
      @Mixin ConfigOptions configOptions,
      @Option(
              names = "--days",
              paramLabel = "N",
              defaultValue = "365",
              description = "Validity in days (default: 365).")
          int validityDays,
      @Option(
              names = "--renew",
              description = "Also replace existing certificates, except the authority's.")
          boolean renew)
      throws IOException {
    if (validityDays < 1) {
      throw new ConfigException("--days must be positive: " + validityDays);
    }
    ClusterConfig config = configOptions.loadConfig();
    List<String> names =
        CertificateAuthority.issueClusterIdentities(config, Duration.ofDays(validityDays), renew);
    System.out.println(
        names.isEmpty()
            ? "Every certificate exists; --renew replaces them."
            : "Wrote certificates for %s to %s.%nCopy ca.crt, ID.crt and ID.key to each server. Servers do not need ca.key."
                .formatted(String.join(", ", names), config.tls().directory()));
    if (!names.isEmpty()) {
      OwnershipCheck.warnIfWrittenByRoot(config.tls().directory(), command);
    }
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "check",
      description =
          "Validate the certificates on this machine. Exits with 3 if one is invalid or expires"
              + " soon.",
      footer = "%nExample:%n  qjfs certificates check --json")
  int checkCertificates(@Mixin ConfigOptions configOptions, @Mixin OutputOptions output)
      throws IOException {
    ClusterConfig config = configOptions.loadConfig();
    List<CheckResult> results =
        config.getIdentityNames().stream()
            .filter(name -> TlsIdentity.existsIn(config.tls().directory(), name))
            .map(name -> checkIdentity(config, name))
            .toList();
    if (results.isEmpty()) {
      throw new IOException("No certificates in " + config.tls().directory());
    }
    TextTable table = new TextTable("NAME", "STATE");
    results.forEach(
        result ->
            table.addRow(
                result.name(),
                Objects.requireNonNullElse(
                    result.problem(), "valid until " + result.expiryTime())));
    output.printResult(results, table.toString());
    return results.stream().allMatch(result -> result.problem() == null)
        ? ExitCodes.SUCCESS
        : ExitCodes.CHECK_FAILED;
  }

  private static CheckResult checkIdentity(ClusterConfig config, String name) {
    try {
      Instant expiryTime = TlsIdentity.load(config, name).getExpiryTime();
      boolean expiresSoon =
          expiryTime.isBefore(Instant.now().plus(TlsIdentity.EXPIRY_WARNING_PERIOD));
      return new CheckResult(
          name, expiryTime, expiresSoon ? "expires soon, at " + expiryTime : null);
    } catch (IOException e) {
      return new CheckResult(name, null, Failures.describeFailure(e));
    }
  }
}
