package org.evenmatch.train;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.job.JobFile;
import org.junit.jupiter.api.Test;

class BaselineTest {
  @Test
  void aLooseLevelLateInALongListDoesNotSpeakAgainstAMatch() {
    String levels =
        IntStream.range(0, 8)
            .mapToObj("{levenshtein: %d, weight: 0}"::formatted)
            .collect(Collectors.joining(", "));
    String job = "{dataset: d, blocking: [[a]], compare: [{field: a, levels: [" + levels + "]}]}";
    Baseline baseline =
        new Baseline(JobFile.parse(job), List.of(pattern(7, 500), pattern(8, 9500)), 1000);
    double missing = baseline.evidence(pattern(-1, 1));

    assertThat(baseline.evidence(pattern(7, 1))).isGreaterThanOrEqualTo(missing);
    assertThat(baseline.evidence(pattern(8, 1))).isLessThan(missing);
  }

  private static LevelPattern pattern(int level, double pairs) {
    return new LevelPattern(new int[] {level}, LevelPattern.NO_RULE, false, pairs);
  }
}
