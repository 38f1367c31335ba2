package org.evenmatch;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import java.time.Instant;
import java.util.List;
import org.evenmatch.metadata.Command;
import org.junit.jupiter.api.Test;

/** Holds the packages to the order that docs/architecture.md gives. */
class LayersTest {
  private static final String ROOT = "org.evenmatch.";

  private static final List<String> LAYERS =
      List.of(
          "base",
          "record",
          "files",
          "task",
          "partition",
          "runtime",
          "format",
          "dataset",
          "job",
          "score",
          "result",
          "analysis",
          "plan",
          "match",
          "entity",
          "io",
          "evaluate",
          "train",
          "catalogue",
          "embedded",
          "metadata",
          "security",
          "rpc",
          "membership",
          "durability",
          "consensus",
          "store",
          "exchange",
          "schedule",
          "execution",
          "storage",
          "client",
          "backup",
          "service",
          "api",
          "warmup",
          "node",
          "generate",
          "local",
          "cli");

  private static final List<String> PURE =
      List.of(
          "base",
          "files",
          "task",
          "record",
          "format",
          "dataset",
          "job",
          "score",
          "result",
          "analysis",
          "plan",
          "match",
          "entity",
          "io",
          "catalogue",
          "metadata",
          "schedule",
          "generate");

  private static final JavaClasses SOURCE = ProductClasses.ALL;

  @Test
  void everyPackageIsALayer() {
    assertThat(SOURCE.stream().map(LayersTest::layerOf).distinct())
        .containsExactlyInAnyOrderElementsOf(LAYERS);
  }

  @Test
  void nothingSendsTheCommandsOfOldLogs() {
    String legacy = ROOT + "metadata.legacy";
    noClasses()
        .that()
        .resideOutsideOfPackage(legacy)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(legacy)
        .check(SOURCE);
  }

  /** The tables are public only because their commands lie in subpackages. */
  @Test
  void onlyCommandsWriteToTheTables() {
    String table = ROOT + "metadata\\.(\\w+Table|Run|BatchList|FileLocations|PendingRestore)";
    noClasses()
        .that()
        .resideOutsideOfPackages(ROOT + "metadata..", ROOT + "consensus..")
        .and()
        .doNotImplement(Command.class)
        .should()
        .setFieldWhere(
            describe("it is a table's", set -> set.getTargetOwner().getName().matches(table)))
        .orShould()
        .callMethodWhere(
            describe(
                "it is a table's and returns nothing",
                call ->
                    call.getTargetOwner().getName().matches(table)
                        && call.getTarget().getRawReturnType().isEquivalentTo(void.class)))
        .check(SOURCE);
  }

  @Test
  void importsRunOneWay() {
    for (int layer = 0; layer + 1 < LAYERS.size(); layer++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(LAYERS.subList(layer, layer + 1)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(LAYERS.subList(layer + 1, LAYERS.size())))
          .check(SOURCE);
    }
  }

  @Test
  void subpackagesFormNoCycle() {
    slices().matching(ROOT + "(**)").should().beFreeOfCycles().check(SOURCE);
  }

  @Test
  void pureLayersUseNoSocketsOrClocks() {
    noClasses()
        .that()
        .resideInAnyPackage(packages(PURE))
        .and()
        .doNotHaveSimpleName("TypeTags") // The class loader gives resources as URLs.
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "javax.net..")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(SOURCE);
  }

  private static String layerOf(JavaClass type) {
    return type.getPackageName().substring(ROOT.length()).replaceFirst("\\..*", "");
  }

  private static String[] packages(List<String> layers) {
    return layers.stream().map(layer -> ROOT + layer + "..").toArray(String[]::new);
  }
}
