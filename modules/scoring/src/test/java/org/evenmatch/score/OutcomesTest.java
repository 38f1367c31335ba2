package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.ScoreModel;
import org.junit.jupiter.api.Test;

class OutcomesTest {
  @Test
  void aScoreIsTheSumOfItsWeightsUpToTheLargestOutcome() {
    Random random = new Random(1);
    for (int trial = 0; trial < 30; trial++) {
      StringBuilder job = new StringBuilder("dataset: d\nblocking: [[f0]]\ncompare:\n");
      long count = 1;
      for (int c = 0, digits = 3; count <= ScoreModel.MAX_OUTCOMES / digits; c++) {
        job.append("- {field: f" + c + ", else: " + (-1 - random.nextDouble()) + ", levels: [");
        for (int level = 1; level <= digits - 2; level++) {
          job.append("{levenshtein: " + level + ", weight: " + (1 + random.nextDouble()) + "},");
        }
        job.append("]}\n");
        count *= digits;
        digits = random.nextInt(3, 10);
      }
      ScoreModel model = JobFile.parse(job.toString()).model();
      Outcomes outcomes = new Outcomes(model);
      check(model, outcomes, count - 1);
      for (int i = 0; i < 1000; i++) {
        // A quotient is hardest to guess beside a multiple of its unit.
        long unit = outcomes.unit(random.nextInt(model.comparisons().size()));
        long multiple = unit * random.nextLong(1, count / unit);
        check(model, outcomes, multiple);
        check(model, outcomes, multiple - 1);
      }
    }
  }

  private static void check(ScoreModel model, Outcomes outcomes, long outcome) {
    double sum = model.prior();
    for (int c = 0; c < model.comparisons().size(); c++) {
      sum += outcomes.weight(outcome, c);
    }
    assertThat(outcomes.score(outcome)).isEqualTo(sum);
  }
}
