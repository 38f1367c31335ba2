package org.evenmatch;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.implement;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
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
class ImportOrderTest {
  private static final String ROOT = "org.evenmatch.";

  private static final List<String> ORDER =
      List.of(
          "base",
          "record",
          "files",
          "task",
          "partition",
          "runtime",
          "format",
          "table",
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
          "suggest",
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
          "serve",
          "cli");

  private static final List<String> PURE =
      List.of(
          "base",
          "files",
          "task",
          "record",
          "format",
          "table",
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
  void everyPackageHasAPlace() {
    assertThat(SOURCE.stream().map(ImportOrderTest::topPackageOf).distinct())
        .containsExactlyInAnyOrderElementsOf(ORDER);
  }

  @Test
  void nothingSendsTheCommandsOfOldLogs() {
    String legacy = ROOT + "metadata.legacy";
    noClasses()
        .that()
        .resideOutsideOfPackage(legacy)
        .should()
        .dependOnClassesThat(resideInAPackage(legacy).and(implement(Command.class)))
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
    for (int place = 0; place + 1 < ORDER.size(); place++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(ORDER.subList(place, place + 1)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(ORDER.subList(place + 1, ORDER.size())))
          .check(SOURCE);
    }
  }

  /** A reader hands old data to a legacy package, which gives it back in today's types. */
  @Test
  void subpackagesFormNoCycle() {
    slices()
        .matching(ROOT + "(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(resideInAPackage("..legacy"), alwaysTrue())
        .check(SOURCE);
  }

  @Test
  void purePackagesUseNoSocketsOrClocks() {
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

  private static String topPackageOf(JavaClass type) {
    return type.getPackageName().substring(ROOT.length()).replaceFirst("\\..*", "");
  }

  private static String[] packages(List<String> names) {
    return names.stream().map(name -> ROOT + name + "..").toArray(String[]::new);
  }
}
