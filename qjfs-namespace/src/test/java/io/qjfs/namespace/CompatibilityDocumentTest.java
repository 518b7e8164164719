package io.qjfs.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class CompatibilityDocumentTest {
  @Test
  void documentListsEveryMethodAsSupportedOrRefused() throws IOException {
    String document = Files.readString(Path.of("../docs/manual/compatibility.md"));
    try (NamespaceFixture namespace = new NamespaceFixture()) {
      Map<Boolean, List<String>> namesBySupport =
          NamespaceFixture.getClientMethodNames().stream()
              .collect(Collectors.partitioningBy(name -> namespace.findMethod(name) != null));

      assertThat(findMethodNames(document, "Supported methods"))
          .containsExactlyInAnyOrderElementsOf(namesBySupport.get(true));
      assertThat(findMethodNames(document, "Refused methods"))
          .containsExactlyInAnyOrderElementsOf(namesBySupport.get(false));
    }
  }

  private static List<String> findMethodNames(String document, String heading) {
    return document
        .split("## " + heading)[1]
        .split("\n## ")[0]
        .lines()
        .filter(line -> line.startsWith("|"))
        .flatMap(line -> Pattern.compile("`(\\w+)`").matcher(line).results())
        .map(match -> match.group(1))
        .toList();
  }
}
