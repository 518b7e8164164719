package io.qjfs.common.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.qjfs.common.Failures;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/** Parses YAML into nodes that retain their source lines, and applies overrides to them. */
final class ConfigDocument {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final String OVERRIDE_LABEL = "--set";

  private ConfigDocument() {}

  static byte[] readBytes(Path file) {
    byte[] content;
    try (InputStream input = Files.newInputStream(file)) {
      content = input.readNBytes(MAX_FILE_BYTES + 1);
    } catch (IOException e) {
      throw new ConfigException(
          "Cannot read the configuration file: " + Failures.describeFailure(e), e);
    }
    if (content.length > MAX_FILE_BYTES) {
      throw new ConfigException("%s: the file exceeds %d bytes".formatted(file, MAX_FILE_BYTES));
    }
    return content;
  }

  static MappingNode parseMapping(String label, byte[] content) {
    if (parseNode(label, content) instanceof MappingNode mapping) {
      return mapping;
    }
    throw new ConfigException(label + ": expected 'key: value' lines");
  }

  private static Node parseNode(String label, byte[] content) {
    try {
      return new Compose(LoadSettings.builder().setLabel(label).build())
          .composeInputStream(new ByteArrayInputStream(content))
          .orElseThrow(() -> new ConfigException(label + ": the content is empty"));
    } catch (YamlEngineException e) {
      String problem =
          e.getCause() instanceof CharacterCodingException
              ? "the encoding is not UTF-8"
              : e.getMessage();
      throw new ConfigException("%s: invalid YAML: %s".formatted(label, problem), e);
    } catch (StackOverflowError e) {
      // The parser is recursive and has no depth limit.
      throw new ConfigException(label + ": invalid YAML: nested too deeply", e);
    }
  }

  /** Applies {@code dotted.key=value}. A server in a list is addressed by its ID. */
  static void applyOverride(MappingNode root, String override) {
    int separatorIndex = override.indexOf('=');
    if (separatorIndex <= 0 || separatorIndex == override.length() - 1) {
      throw new ConfigException("%s %s: expected KEY=VALUE".formatted(OVERRIDE_LABEL, override));
    }
    String[] names = override.substring(0, separatorIndex).split("\\.", -1);
    Node parent = root;
    for (int index = 0; index < names.length - 1; index++) {
      Node child = findChild(parent, names[index]);
      parent =
          child == null || child instanceof ScalarNode
              ? putChild(parent, names[index], "{}", override)
              : child;
    }
    putChild(parent, names[names.length - 1], override.substring(separatorIndex + 1), override);
  }

  /** Removes {@code dotted.key}, if it exists. */
  static void removeKey(@Nullable Node parent, String key) {
    String[] names = key.split("\\.", 2);
    if (parent instanceof MappingNode mapping) {
      if (names.length == 1) {
        mapping.getValue().removeIf(entry -> hasText(entry.getKeyNode(), key));
      } else {
        removeKey(findChild(mapping, names[0]), names[1]);
      }
    }
  }

  private static Node putChild(Node parent, String name, String yaml, String override) {
    if (!(parent instanceof MappingNode mapping)) {
      throw new ConfigException(
          "%s %s: no server has the ID '%s'".formatted(OVERRIDE_LABEL, override, name));
    }
    Node child = parseNode(OVERRIDE_LABEL, yaml.getBytes(UTF_8));
    mapping.getValue().removeIf(entry -> hasText(entry.getKeyNode(), name));
    mapping.getValue().add(new NodeTuple(parseNode(OVERRIDE_LABEL, name.getBytes(UTF_8)), child));
    return child;
  }

  /** Returns the value of the key {@code name}, or the last list element with that ID. */
  static @Nullable Node findChild(Node parent, String name) {
    return switch (parent) {
      case MappingNode mapping ->
          mapping.getValue().stream()
              .filter(entry -> hasText(entry.getKeyNode(), name))
              .map(NodeTuple::getValueNode)
              .findFirst()
              .orElse(null);
      case SequenceNode sequence ->
          sequence.getValue().reversed().stream()
              .filter(
                  element ->
                      element instanceof MappingNode && hasText(findChild(element, "id"), name))
              .findFirst()
              .orElse(null);
      default -> null;
    };
  }

  private static boolean hasText(@Nullable Node node, String text) {
    return node instanceof ScalarNode scalar && scalar.getValue().equals(text);
  }

  static String describeLocation(Node node) {
    return node.getStartMark()
        .map(
            mark ->
                mark.getName().equals(OVERRIDE_LABEL)
                    ? OVERRIDE_LABEL
                    : mark.getName() + ", line " + (mark.getLine() + 1))
        .orElseThrow();
  }
}
