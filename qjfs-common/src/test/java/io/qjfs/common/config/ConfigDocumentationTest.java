package io.qjfs.common.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConfigDocumentationTest {
  private static Stream<String> listKeys(Type type) {
    if (type instanceof ParameterizedType container) {
      return Stream.of(container.getActualTypeArguments())
          .flatMap(ConfigDocumentationTest::listKeys);
    }
    return Stream.ofNullable(((Class<?>) type).getRecordComponents())
        .flatMap(Stream::of)
        .flatMap(
            component ->
                Stream.concat(
                    Stream.of(ConfigBinder.getKeyName(component)),
                    listKeys(component.getGenericType())));
  }

  @Test
  void documentsEveryKey() throws IOException {
    String page = Files.readString(Path.of("../docs/manual/configuration.md"));
    assertThat(
            listKeys(ClusterConfig.class)
                .filter(key -> !page.contains("`" + key + "`") && !page.contains("." + key + "`")))
        .as("keys missing from docs/manual/configuration.md")
        .isEmpty();
  }

  @Test
  void loadsExampleWithEveryOptionalKeyEnabled() throws IOException {
    String yaml =
        Files.readString(Path.of("../distribution/config/qjfs.yaml"))
            .replaceAll("(?m)^  # (?= *[a-z-]+:)", "  ");
    assertThat(ClusterConfig.parse(yaml, Path.of("")).security().kerberos()).isPresent();
  }
}
