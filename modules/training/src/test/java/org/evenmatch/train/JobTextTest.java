package org.evenmatch.train;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.junit.jupiter.api.Test;

class JobTextTest {
  private static final String HEAD = "dataset: d # 🙂\nblocking: [[a]]\n";

  @Test
  void keepsCommentsOrderAndLineEnds() {
    String before =
        HEAD
            + """
        threshold: 3 # by hand
        compare:
          # Names
          - field: a
            levels:
              - weight: 1   # a guess
                exact: true # as typed
          - {field: b, levels: [{levenshtein: 1, weight: 0}]}
        """;
    String after =
        HEAD
            + """
        threshold: 1 # by hand
        compare:
          # Names
          - field: a
            levels:
              - weight: 2.25   # a guess
                exact: true # as typed
            else: -3
          - {field: b, levels: [{levenshtein: 1, weight: 40}], else: -5}
        prior: -10
        entities: {apart_below: -8}
        """;
    assertThat(trained(before)).isEqualTo(after);
    assertThat(trained(before.replace("\n", "\r\n"))).isEqualTo(after.replace("\n", "\r\n"));
    assertThat(trained(before.strip())).isEqualTo(after.strip());
    assertThat(trained("\uFEFF" + before)).isEqualTo("\uFEFF" + after);
  }

  @Test
  void everyLayoutGetsTheSameNumbers() {
    String levels = "levels: [{exact: true, weight: 1}]";
    List<String> comparisons =
        List.of(
            "compare:\n- &one {field: a, " + levels + "}\n- *one\n",
            "compare:\n- &one\n  field: a\n  else: 7\n  " + levels + "\n- <<: *one\n  field: b\n",
            "compare:\n- {field: a, levels: &l [{exact: true, weight: &w 1}], else: *w}\n- field: b\n  levels: *l\n",
            "compare: [{field: a, "
                + levels
                + ",},\n  {\"field\": \"b, c\", "
                + levels
                + " # end\n  }]\n");
    for (String compare : comparisons) {
      for (String entities :
          List.of(
              "",
              "...\n",
              "entities:\n",
              "entities: {}\n",
              "entities:\n  apart_below: -1\n",
              "entities: {one_per_source: true}",
              "entities: {one_per_source: false}")) {
        JobSpec job = JobFile.parse(trained(HEAD + compare + entities));
        assertThat(job.model().comparisons())
            .map(c -> List.of(c.levels().getFirst().weight(), c.otherwise()))
            .containsExactly(List.of(2.25, -3.0), List.of(40.0, -5.0));
        assertThat(job.model().prior()).isEqualTo(-10);
        assertThat(job.threshold()).isOne();
        assertThat(job.entities()).isEqualTo(new EntityRules(-8, entities.contains("true")));
      }
    }
  }

  private static String trained(String jobFile) {
    JobText text = new JobText(jobFile, JobFile.parse(jobFile).model());
    return JobText.withRules(text.withWeights(-10, new double[][] {{2.25, -3}, {40, -5}}), 1, -8);
  }

  @Test
  void aLevelThatSaysItIsNotFixedKeepsItsRank() {
    String job =
        HEAD
            + "compare: [{field: a, levels: [{exact: true, weight: 0, fixed: false}, {levenshtein: 1, weight: 0}]}]";

    assertThat(new JobText(job, JobFile.parse(job).model()).isRanked(0, 1)).isTrue();
  }
}
