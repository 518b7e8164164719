package io.qjfs.common.config;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * Converts YAML nodes to section records. The component {@code leaseTimeout} has the key {@code
 * lease-timeout}. Every error names the key and its line.
 */
final class ConfigBinder {
  private final ScalarParser scalarParser;

  ConfigBinder(Path baseDirectory) {
    this.scalarParser = new ScalarParser(baseDirectory);
  }

  <T> T bindRecord(Class<T> type, Node node, String key) {
    return bindEntries(type, readEntries(node, key), node, key);
  }

  private <T> T bindEntries(Class<T> type, Map<String, NodeTuple> entries, Node node, String key) {
    Map<String, RecordComponent> components = new LinkedHashMap<>();
    for (RecordComponent component : type.getRecordComponents()) {
      components.put(getKeyName(component), component);
    }
    entries.forEach(
        (name, entry) -> {
          if (!components.containsKey(name)) {
            throw createError(
                entry.getKeyNode(),
                joinKey(key, name),
                "unknown key; expected one of " + String.join(", ", components.keySet()));
          }
        });
    List<Object> arguments = new ArrayList<>();
    components.forEach(
        (name, component) -> {
          NodeTuple entry = entries.get(name);
          arguments.add(
              entry == null
                  ? bindDefault(component, node, joinKey(key, name))
                  : bindComponent(component, entry.getValueNode(), joinKey(key, name)));
        });
    try {
      Class<?>[] parameterTypes =
          components.values().stream().map(RecordComponent::getType).toArray(Class<?>[]::new);
      return type.getDeclaredConstructor(parameterTypes).newInstance(arguments.toArray());
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof InvalidValueException invalid) {
        Node location = node;
        for (String name : invalid.getKey().split("\\.", -1)) {
          location = Objects.requireNonNullElse(ConfigDocument.findChild(location, name), location);
        }
        throw createError(location, joinKey(key, invalid.getKey()), invalid.getMessage());
      }
      if (e.getCause() instanceof IllegalArgumentException invalid) {
        throw createError(node, key, invalid.getMessage());
      }
      throw new IllegalStateException("Cannot construct " + type, e);
    }
  }

  static String getKeyName(RecordComponent component) {
    return component.getName().replaceAll("([A-Z])", "-$1").toLowerCase(Locale.ROOT);
  }

  private Object bindDefault(RecordComponent component, Node section, String key) {
    Class<?> type = component.getType();
    Default annotation = component.getAnnotation(Default.class);
    if (annotation != null) {
      return scalarParser.parseValue(type, annotation.value());
    } else if (type == List.class) {
      return List.of();
    } else if (type == Map.class) {
      return Map.of();
    } else if (type == Optional.class) {
      return Optional.empty();
    } else if (type.isRecord()) {
      return bindEntries(type, Map.of(), section, key);
    }
    throw createError(section, key, "this key is required");
  }

  private Object bindComponent(RecordComponent component, Node node, String key) {
    Object value = bindValue(component.getGenericType(), node, key);
    Object content = value instanceof Optional<?> optional ? optional.orElse(null) : value;
    Range range = component.getAnnotation(Range.class);
    Object magnitude = content instanceof Duration duration ? duration.toMillis() : content;
    if (magnitude instanceof Number number) {
      String unit = content instanceof Duration ? "ms" : "";
      long minimum = range == null ? 0 : range.min();
      if (number.doubleValue() < minimum) {
        throw createError(node, key, number + unit + " is below the minimum " + minimum + unit);
      }
      if (range != null && number.doubleValue() > range.max()) {
        throw createError(node, key, number + unit + " exceeds the maximum " + range.max() + unit);
      }
    }
    return value;
  }

  private Object bindValue(Type type, Node node, String key) {
    if (type instanceof ParameterizedType container) {
      Type[] arguments = container.getActualTypeArguments();
      if (container.getRawType().equals(Optional.class)) {
        return Optional.of(bindValue(arguments[0], node, key));
      }
      return container.getRawType().equals(Map.class)
          ? bindMap(arguments[1], node, key)
          : bindList(arguments[0], node, key);
    }
    Class<?> valueClass = (Class<?>) type;
    if (valueClass.isRecord()) {
      return bindRecord(valueClass, node, key);
    }
    if (!(node instanceof ScalarNode scalar) || isNull(node) || scalar.getValue().isBlank()) {
      throw createError(node, key, "expected one value");
    }
    try {
      return scalarParser.parseValue(valueClass, scalar.getValue());
    } catch (IllegalArgumentException e) {
      throw createError(
          node, key, "invalid value '%s': %s".formatted(scalar.getValue(), e.getMessage()));
    }
  }

  private List<Object> bindList(Type elementType, Node node, String key) {
    if (isNull(node)) {
      return List.of();
    }
    if (!(node instanceof SequenceNode sequence)) {
      throw createError(node, key, "expected a list, such as [a, b]");
    }
    return sequence.getValue().stream()
        .map(element -> bindValue(elementType, element, key))
        .toList();
  }

  private Map<String, Object> bindMap(Type valueType, Node node, String key) {
    Map<String, Object> values = new LinkedHashMap<>();
    readEntries(node, key)
        .forEach(
            (name, entry) ->
                values.put(name, bindValue(valueType, entry.getValueNode(), joinKey(key, name))));
    return Collections.unmodifiableMap(values);
  }

  private static Map<String, NodeTuple> readEntries(Node node, String key) {
    Map<String, NodeTuple> entries = new LinkedHashMap<>();
    if (isNull(node)) {
      return entries;
    }
    if (!(node instanceof MappingNode mapping)) {
      throw createError(node, key, "expected 'key: value' lines");
    }
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode name)) {
        throw createError(entry.getKeyNode(), key, "expected a key name");
      }
      if (entries.put(name.getValue(), entry) != null) {
        throw createError(name, joinKey(key, name.getValue()), "duplicate key");
      }
    }
    return entries;
  }

  private static boolean isNull(Node node) {
    return node.getTag().equals(Tag.NULL);
  }

  private static String joinKey(String sectionKey, String name) {
    return sectionKey.isEmpty() ? name : sectionKey + "." + name;
  }

  private static ConfigException createError(Node node, String key, @Nullable String problem) {
    return new ConfigException(
        "%s: %s: %s".formatted(ConfigDocument.describeLocation(node), key, problem));
  }
}
