package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class YamlTreeTest {
  private static final String JOB = "dataset: d\nblocking: [[k]]\n";

  @Test
  void aCharacterOfTwoHalvesMayStandAnywhere() {
    for (int before = 1015; before < 1030; before++) {
      String yaml = "#" + "x".repeat(before) + "\uD842\uDFB7\n" + JOB;
      assertThat(JobFile.parse(yaml).dataset()).isEqualTo("d");
    }
  }

  @Test
  void anEscapeBeyondUnicodeIsAMistakeWithItsLine() {
    assertThatThrownBy(() -> JobFile.parse(JOB + "prior: \"\\UFFFFFFFF\"\n"))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("line 3");
  }

  /** Merges keep all copies of such a key, so each further line would double them. */
  @ParameterizedTest
  @ValueSource(strings = {"[x]", "{x: 1}", "*list "})
  void aKeyThatIsNoNameIsRefusedBeforeAnyMerge(String key) {
    String yaml = "l: &list [x]\na0: &a0 {" + key + ": 1}\na1: &a1 {<<: [*a0, *a0]}\n";
    assertThatThrownBy(() -> new YamlTree(new ValidationErrors()).root(yaml))
        .hasMessageContainingAll("line 2", "a key must be a name");
  }
}
