package io.qjfs.common.config;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Takes the {@link Reloadable} keys from a new configuration and all others from a running one. */
final class ConfigMerger {
  private static final int MAX_VALUE_LENGTH = 200;

  private final List<ConfigChange> changes = new ArrayList<>();

  /** Returns the differences that {@link #mergeSection} has found. */
  List<ConfigChange> getChanges() {
    return List.copyOf(changes);
  }

  static Stream<String> listReloadableKeys(Class<?> type, String prefix) {
    return Stream.ofNullable(type.getRecordComponents())
        .flatMap(Stream::of)
        .flatMap(
            component -> {
              String key = prefix + ConfigBinder.getKeyName(component);
              return component.isAnnotationPresent(Reloadable.class)
                  ? Stream.of(key)
                  : listReloadableKeys(component.getType(), key + ".");
            });
  }

  <T> T mergeSection(Class<T> type, Object running, Object loaded, String prefix) {
    try {
      RecordComponent[] components = type.getRecordComponents();
      List<Object> values = new ArrayList<>();
      for (RecordComponent component : components) {
        values.add(
            mergeValue(
                prefix + ConfigBinder.getKeyName(component),
                component.isAnnotationPresent(Reloadable.class),
                component.getAccessor().invoke(running),
                component.getAccessor().invoke(loaded)));
      }
      Class<?>[] types =
          Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return type.getDeclaredConstructor(types).newInstance(values.toArray());
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof InvalidValueException invalid) {
        throw new ConfigException(
            "%s%s: %s, because other changed keys need a restart"
                .formatted(prefix, invalid.getKey(), invalid.getMessage()),
            e);
      }
      throw new IllegalStateException("Cannot construct " + type, e);
    }
  }

  private Object mergeValue(String key, boolean isReloadable, Object running, Object loaded) {
    if (running.equals(loaded)) {
      return running;
    }
    if (!isReloadable && running instanceof Record) {
      return mergeSection(running.getClass(), running, loaded, key + ".");
    }
    if (!isReloadable
        && running instanceof Optional<?> first
        && loaded instanceof Optional<?> second
        && first.isPresent()
        && second.isPresent()) {
      return Optional.of(mergeValue(key, false, first.get(), second.get()));
    }
    changes.add(new ConfigChange(key, formatValue(running), formatValue(loaded), !isReloadable));
    return isReloadable ? loaded : running;
  }

  private static String formatValue(Object value) {
    String text =
        value instanceof Optional<?> optional
            ? optional.map(Object::toString).orElse("")
            : value.toString();
    return text.length() > MAX_VALUE_LENGTH ? text.substring(0, MAX_VALUE_LENGTH) + "..." : text;
  }
}
