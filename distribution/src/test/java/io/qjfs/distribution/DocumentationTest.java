package io.qjfs.distribution;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocumentationTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?!\\w+:)([^)#@\\s]*)(?:#([^)]*))?\\)");

  @Test
  void packagedPagesLinkOnlyToPackagedFiles() throws IOException {
    List<Path> packagedFiles = listFiles("README.md", "CHANGELOG.md", "LICENSE", "docs");
    assertThat(findBrokenLinks(packagedFiles, packagedFiles::contains)).isEmpty();
  }

  @Test
  void repositoryPagesLinkToExistingFiles() throws IOException {
    assertThat(findBrokenLinks(listFiles("journal", "experiments", "testing/peer"), Files::exists))
        .isEmpty();
  }

  @Test
  void manualNamesNoTestClass() throws IOException {
    assertThat(listFiles("docs/manual"))
        .filteredOn(DocumentationTest::isPage)
        .isNotEmpty()
        .allSatisfy(page -> assertThat(page).content().doesNotContainPattern("`\\w+Test`"));
  }

  @Test
  void journalIndexListsEveryEntry() throws IOException {
    assertThat(listFiles("journal"))
        .filteredOn(file -> isPage(file) && !file.endsWith("README.md"))
        .isNotEmpty()
        .allSatisfy(
            entry ->
                assertThat(entry.resolveSibling("README.md"))
                    .content()
                    .contains("(" + entry.getFileName() + ")"));
  }

  private static List<String> findBrokenLinks(List<Path> files, Predicate<Path> isValidTarget)
      throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : files.stream().filter(DocumentationTest::isPage).toList()) {
      Matcher link = RELATIVE_LINK.matcher(Files.readString(page));
      while (link.find()) {
        Path target =
            link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
        String anchor = link.group(2);
        if (!isValidTarget.test(target) || (anchor != null && !hasAnchor(target, anchor))) {
          brokenLinks.add(page + ": " + link.group());
        }
      }
    }
    return brokenLinks;
  }

  private static boolean hasAnchor(Path page, String anchor) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(line -> line.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").strip())
        .anyMatch(heading -> heading.replace(' ', '-').equals(anchor));
  }

  private static boolean isPage(Path file) {
    return file.toString().endsWith(".md");
  }

  private static List<Path> listFiles(String... paths) throws IOException {
    List<Path> files = new ArrayList<>();
    for (String path : paths) {
      try (Stream<Path> tree = Files.walk(ROOT.resolve(path))) {
        tree.filter(Files::isRegularFile).forEach(files::add);
      }
    }
    return files;
  }
}
