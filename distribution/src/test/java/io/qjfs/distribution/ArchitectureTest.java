package io.qjfs.distribution;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.qjfs");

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

  private static String[] toPackages(List<String> layers) {
    return layers.stream().map(layer -> "io.qjfs." + layer + "..").toArray(String[]::new);
  }
}
