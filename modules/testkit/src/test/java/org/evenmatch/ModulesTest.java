package org.evenmatch;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.consensus.RatisPatchTest;
import org.evenmatch.node.NodeJvm;
import org.junit.jupiter.api.Test;

/** What must hold across the modules. */
class ModulesTest {
  @Test
  void noClassNameStandsTwice() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of("modules"))) {
      assertThat(
              files
                  .filter(file -> file.getNameCount() > 3 && file.getName(2).endsWith("src"))
                  .map(file -> file.getFileName().toString())
                  .filter(name -> name.endsWith(".java") && !name.equals("package-info.java")))
          .contains("Main.java", "ModulesTest.java")
          .doesNotHaveDuplicates();
    }
  }

  /** The JVM ignores a pattern that a renaming has left behind, and the node only gets slower. */
  @Test
  void everyOptionOfTheCompilerFindsItsClasses() {
    assertThat(
            new NodeJvm(1, NodeJvm.LEAST_MEMORY)
                .command(List.of()).stream()
                    .filter(option -> option.contains(",org.evenmatch."))
                    .map(option -> option.split(",|::", -1)[1].replace("*", ".*")))
        .isNotEmpty()
        .allSatisfy(
            pattern ->
                assertThat(ProductClasses.ALL.stream().anyMatch(c -> c.getName().matches(pattern)))
                    .as(pattern)
                    .isTrue());
  }

  @Test
  void thePatchOfRatisWinsOnThisClassPathToo() throws Exception {
    RatisPatchTest.assertPatchedClassesLieBesideOurs(getClass().getClassLoader());
  }
}
