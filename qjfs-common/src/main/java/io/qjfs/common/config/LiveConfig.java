package io.qjfs.common.config;

import io.qjfs.common.Failures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running server's configuration. A reload replaces all of its {@link Reloadable} keys, or none.
 * Thread-safe.
 */
public final class LiveConfig implements Supplier<ClusterConfig> {
  private static final Logger LOG = LoggerFactory.getLogger(LiveConfig.class);

  /** A part of the server that keeps state which is derived from the configuration. */
  @FunctionalInterface
  public interface Listener {
    /** Checks {@code next} without changing anything, and returns the action that applies it. */
    Runnable prepareReload(ClusterConfig next) throws IOException;
  }

  /**
   * The outcome of a reload.
   *
   * @param changes the applied keys, and all keys that still need a restart
   * @param error why nothing was changed, or null
   */
  public record Reload(long timeMillis, List<ConfigChange> changes, @Nullable String error) {
    public List<String> listKeys(boolean needsRestart) {
      return changes.stream()
          .filter(change -> change.needsRestart() == needsRestart)
          .map(ConfigChange::key)
          .toList();
    }
  }

  private final Supplier<ClusterConfig> loader;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();
  private volatile ClusterConfig current;
  private volatile @Nullable Reload lastReload;

  /** {@code loader} reads the file from which {@code initial} came. */
  public LiveConfig(ClusterConfig initial, Supplier<ClusterConfig> loader) {
    this.current = initial;
    this.loader = loader;
  }

  /** Returns a configuration without a file. */
  public static LiveConfig createFixed(ClusterConfig config) {
    return new LiveConfig(config, () -> config);
  }

  public static List<String> listReloadableKeys() {
    return ConfigMerger.listReloadableKeys(ClusterConfig.class, "").toList();
  }

  @Override
  public ClusterConfig get() {
    return current;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public @Nullable Reload getLastReload() {
    return lastReload;
  }

  /** Reads the files again. Blocks. After an exception, the previous values stay in effect. */
  public synchronized Reload reloadFiles() throws IOException {
    var merger = new ConfigMerger();
    ClusterConfig next;
    List<Runnable> actions = new ArrayList<>();
    try {
      next = merger.mergeSection(ClusterConfig.class, current, loader.get(), "");
      for (Listener listener : listeners) {
        actions.add(listener.prepareReload(next));
      }
    } catch (IOException | RuntimeException e) {
      String error = Failures.describeFailure(e);
      lastReload = new Reload(System.currentTimeMillis(), List.of(), error);
      LOG.error("The reload has changed nothing: {}", error);
      throw new IOException("The reload has changed nothing: " + error);
    }
    current = next;
    actions.forEach(Runnable::run);
    var reload = new Reload(System.currentTimeMillis(), merger.getChanges(), null);
    lastReload = reload;
    LOG.info("Reloaded the configuration and certificates: changedKeys={}", reload.listKeys(false));
    if (!reload.listKeys(true).isEmpty()) {
      LOG.warn("These changed keys need a restart: {}", reload.listKeys(true));
    }
    return reload;
  }

  /** Returns why the server does not run with the file of the last reload, or null if it does. */
  public @Nullable String findWarning() {
    Reload reload = lastReload;
    if (reload != null && reload.error() != null) {
      return "could not reload its configuration: " + reload.error();
    }
    return reload == null || reload.listKeys(true).isEmpty()
        ? null
        : "needs a restart for " + String.join(", ", reload.listKeys(true));
  }
}
