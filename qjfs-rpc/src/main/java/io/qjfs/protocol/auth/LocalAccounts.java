package io.qjfs.protocol.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names that the C library resolves without a remote name service.
 *
 * @param hasRemoteGroups whether nsswitch.conf names another source of groups, such as SSSD
 */
record LocalAccounts(Set<String> users, Set<String> groups, boolean hasRemoteGroups) {
  private static final Set<String> LOCAL_MODULES = Set.of("", "files", "compat", "systemd");
  private static final Pattern MODULE_SEPARATOR = Pattern.compile("\\s+|\\[[^]]*]");
  private static final long CACHE_NANOS = 1_000_000_000;

  private static volatile LocalAccounts cached = new LocalAccounts(Set.of(), Set.of(), false);
  private static long readNanos = System.nanoTime() - CACHE_NANOS;

  /** Returns the accounts of this machine, at most one second old. Blocks. */
  static synchronized LocalAccounts readSystemAccounts() throws IOException {
    if (System.nanoTime() - readNanos >= CACHE_NANOS) {
      cached = readAccounts(Path.of("/etc"));
      readNanos = System.nanoTime();
    }
    return cached;
  }

  /** Uses the last result of {@link #readSystemAccounts}. */
  static boolean isSystemGroup(String group) {
    return cached.groups().contains(group);
  }

  static LocalAccounts readAccounts(Path directory) throws IOException {
    return new LocalAccounts(
        readNames(directory.resolve("passwd")),
        readNames(directory.resolve("group")),
        readLines(directory.resolve("nsswitch.conf"))
            .filter(line -> line.matches("(group|initgroups)\\s*:.*"))
            .flatMap(line -> MODULE_SEPARATOR.splitAsStream(line.substring(line.indexOf(':') + 1)))
            .anyMatch(module -> !LOCAL_MODULES.contains(module)));
  }

  private static Set<String> readNames(Path file) throws IOException {
    return readLines(file).map(line -> line.split(":", 2)[0]).collect(Collectors.toSet());
  }

  private static Stream<String> readLines(Path file) throws IOException {
    try {
      return new String(Files.readAllBytes(file), UTF_8)
          .lines()
          .map(line -> line.split("#", 2)[0].strip());
    } catch (NoSuchFileException _) {
      return Stream.empty();
    }
  }
}
