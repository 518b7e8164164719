package io.qjfs.protocol.auth;

import io.qjfs.common.PrivateFiles;
import io.qjfs.common.admin.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;

/**
 * The groups that each user may still belong to. They outlive a restart, so that a group keeps
 * denying access while its name service is down. They grant nothing. Thread-safe.
 */
final class StoredGroups {
  private static final Logger LOG = LoggerFactory.getLogger(StoredGroups.class);

  private final Map<String, Set<String>> groupsByUser = new ConcurrentHashMap<>();
  private final AtomicBoolean hasUnsavedChanges = new AtomicBoolean();
  private final int maxUserCount;

  StoredGroups(int maxUserCount) {
    this.maxUserCount = maxUserCount;
  }

  Set<String> getGroups(String user) {
    return groupsByUser.getOrDefault(user, Set.of());
  }

  /** Returns the confirmed and the unconfirmed names in the result of a lookup. */
  static Set<String> extractNames(Set<String> result) {
    return result.stream()
        .filter(
            element ->
                !element.startsWith(Caller.UNKNOWN_GROUPS)
                    && !element.equals(GroupResolver.NAMELESS_GROUP))
        .map(element -> element.replaceFirst("^" + Caller.UNCONFIRMED_PREFIX, "").intern())
        .collect(Collectors.toUnmodifiableSet());
  }

  void recordLookup(String user, Set<String> result) {
    Set<String> groups = extractNames(result);
    if (!groups.equals(getGroups(user))
        && (groupsByUser.containsKey(user) || groupsByUser.size() < maxUserCount)) {
      groupsByUser.compute(user, (_, _) -> groups.isEmpty() ? null : groups);
      hasUnsavedChanges.set(true);
    }
  }

  /** A server starts without a damaged file, because later lookups replace its content. */
  void loadFile(Path file) {
    try {
      if (Files.exists(file)) {
        Json.MAPPER
            .readValue(file.toFile(), new TypeReference<Map<String, Set<String>>>() {})
            .forEach(this::recordLookup);
      }
    } catch (JacksonException e) {
      LOG.warn("Ignoring the stored groups in file={}: {}", file, e.toString());
    }
  }

  /** Repeats a failed write at the next call. */
  synchronized void saveChanges(Path file) {
    if (hasUnsavedChanges.getAndSet(false)) {
      try {
        PrivateFiles.writeFile(file, Json.MAPPER.writeValueAsString(groupsByUser));
      } catch (IOException e) {
        hasUnsavedChanges.set(true);
        LOG.warn("Cannot store the groups in file={}: {}", file, e.toString());
      }
    }
  }
}
