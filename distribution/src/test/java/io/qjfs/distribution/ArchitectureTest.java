package io.qjfs.distribution;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.qjfs");

  private static final Path PACKAGE_LAYERS_FILE = Path.of("../config/package-layers.txt");

  /** Top-level packages, lowest first. Test tools begin with "storagesim". */
  private static final List<String> LAYERS =
      List.of(
          "common",
          "journal",
          "checkpoint",
          "store",
          "protocol",
          "blocks",
          "namespace",
          "server",
          "cli",
          "hdfsimport",
          "inventory",
          "client",
          "storagesim",
          "harness",
          "faulttests",
          "bench",
          "localcluster",
          "distribution");

  @Test
  void dependenciesPointDownward() {
    for (int index = 0; index < LAYERS.size() - 1; index++) {
      noClasses()
          .that()
          .resideInAnyPackage(toPackages(LAYERS.subList(index, index + 1)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(toPackages(LAYERS.subList(index + 1, LAYERS.size())))
          .check(CLASSES);
    }
  }

  @Test
  void productPackagesUseOnlyEarlierLayers() throws IOException {
    List<String> packages = readPackageLayers();
    List<String> productLayers = LAYERS.subList(0, LAYERS.indexOf("storagesim"));
    JavaClasses productClasses = CLASSES.that(resideInAnyPackage(toPackages(productLayers)));
    assertThat(productClasses.stream().map(JavaClass::getPackageName).distinct())
        .as("the packages that %s must list", PACKAGE_LAYERS_FILE)
        .containsExactlyInAnyOrderElementsOf(packages);

    for (int index = 0; index < packages.size() - 1; index++) {
      Set<String> laterPackages = Set.copyOf(packages.subList(index + 1, packages.size()));
      noClasses()
          .that()
          .resideInAPackage(packages.get(index))
          .should()
          .dependOnClassesThat(
              describe(
                  "are in a later package of " + PACKAGE_LAYERS_FILE,
                  target -> laterPackages.contains(target.getPackageName())))
          .check(productClasses);
    }
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.qjfs.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void serversUseOnlyGeneratedMessagesFromHadoop() {
    noClasses()
        .that()
        .resideInAnyPackage(toPackages(LAYERS.subList(0, LAYERS.indexOf("cli") + 1)))
        .should()
        .dependOnClassesThat(
            resideInAPackage("org.apache.hadoop..")
                .and(
                    resideOutsideOfPackages(
                        "..proto", "..ipc.protobuf", "..thirdparty.protobuf..")))
        .check(CLASSES);
  }

  @Test
  void stateMachinesHaveNoClockThreadSocketOrFileOfTheirOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.qjfs.journal.client",
            "io.qjfs.journal.server",
            "io.qjfs.journal.log",
            "io.qjfs.server.dispatch",
            "io.qjfs.server.failover",
            "io.qjfs.server.pipeline",
            "io.qjfs.server.retry",
            "io.qjfs.server.state")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class, Executors.class, ThreadLocalRandom.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty.channel..", "java.nio.channels..", "java.nio.file..")
        .check(CLASSES);
  }

  @Test
  void historyCheckerSharesNoNamespaceCodeWithTheServers() {
    noClasses()
        .that()
        .resideInAPackage("io.qjfs.faulttests..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages(List.of("store", "namespace", "server")))
        .check(CLASSES);
  }

  private static List<String> readPackageLayers() throws IOException {
    List<String> packages = new ArrayList<>();
    for (String line : Files.readAllLines(PACKAGE_LAYERS_FILE)) {
      if (!line.startsWith("#")) {
        String[] names = line.split(":? ", -1);
        String modulePackage = "io.qjfs." + names[0];
        Stream.of(names)
            .skip(1)
            .map(name -> name.equals(".") ? modulePackage : modulePackage + "." + name)
            .forEach(packages::add);
      }
    }
    return packages;
  }

  private static String[] toPackages(List<String> layers) {
    return layers.stream().map(layer -> "io.qjfs." + layer + "..").toArray(String[]::new);
  }
}
