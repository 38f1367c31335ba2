package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evenmatch.evaluate.Evaluation;
import org.evenmatch.evaluate.Evaluation.Quality;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The matches a-b and b-c form a chain, d and e score too low, and f is compared with none. */
class EngineEvaluationTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[key]]
      threshold: 1
      compare:
        - {field: n, levels: [{within: 1, weight: 2}, {within: 2, weight: 1}], else: -4}
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id_l,id_r\na,b\nd,e\nd,f\nf,e\n",
        "id,entity_id\nlib:a,1\nlib:b,1\nlib:c,2\nlib:d,3\nlib:e,3\nlib:f,3\n",
        "id_l,id_r,label\na,b,1\nb,c,0\na,c,0\nd,e,1\nd,f,1\ne,f,1\n"
      })
  void everyKindOfLabelsGivesTheSameCounts(String labels) throws IOException {
    Evaluation found = evaluate(labels);

    assertThat(found.pairs()).isEqualTo(new Quality(0.5, 0.25, 1 / 3.0, 1, 1, 3));
    assertThat(found.lostInScoring()).isEqualTo(1);
    assertThat(found.lostInBlocking()).isEqualTo(2);
    assertThat(found.entities())
        .isEqualTo(new Evaluation.Entities(Quality.of(1, 2, 4), 3, "lib:a"));
    assertThat(found.best()).isEqualTo(new Evaluation.AtThreshold(-4, Quality.of(2, 2, 4)));
  }

  @Test
  void labelsOfOtherRecordsAreRefused() {
    assertThatThrownBy(() -> evaluate("id_l,id_r\nx,y\n"))
        .hasMessageContaining("name no record of the job");
  }

  private Evaluation evaluate(String labels) throws IOException {
    try (Engine engine = Engine.open()) {
      engine.add(
          "lib",
          List.of(
              Map.of("id", "a", "key", 1, "n", 0),
              Map.of("id", "b", "key", 1, "n", 1),
              Map.of("id", "c", "key", 1, "n", 3),
              Map.of("id", "d", "key", 2, "n", 0),
              Map.of("id", "e", "key", 2, "n", 9),
              Map.of("id", "f", "key", 3, "n", 0)));
      return engine.run(JOB).evaluate(Files.writeString(folder.resolve("labels.csv"), labels));
    }
  }
}
