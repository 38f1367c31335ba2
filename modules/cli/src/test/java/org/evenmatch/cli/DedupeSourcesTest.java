package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DedupeSourcesTest {
  @Test
  void dedupeGivesEachFileASourceOfItsOwn() {
    assertThat(
            DedupeCommand.sourceNames(
                Stream.of("a/north.mrc", "b/north.xml.gz", "x:y.marc.json", "v1.2.csv")
                    .map(Path::of)
                    .toList()))
        .containsExactly("north", "north-2", "x_y", "v1.2");
  }
}
