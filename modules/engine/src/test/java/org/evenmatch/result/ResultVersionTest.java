package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;

/** Stored outcomes are bare numbers, so their meaning must not change within a version. */
class ResultVersionTest {
  private final MemoryFiles files = new MemoryFiles();

  @Test
  void theNumberingIsThatOfVersionOne() {
    Comparison.Level exact = new Comparison.Level(new Condition.Exact(), 1);
    Comparison.Level near = new Comparison.Level(new Condition.Levenshtein(1), 2);
    Comparison first = new Comparison("a", List.of(exact, near), 3);
    Comparison second =
        new Comparison("b", List.of(new Comparison.Level(new Condition.Exact(), 10)), 20);
    Outcomes outcomes = new Outcomes(new ScoreModel(0, List.of(first, second)));

    assertThat(Outcomes.VERSION).isEqualTo(1);
    assertThat(LongStream.range(0, 12).mapToInt(outcome -> (int) outcomes.score(outcome)))
        .as("another numbering needs another Outcomes.VERSION")
        .containsExactly(11, 12, 13, 10, 21, 22, 23, 20, 1, 2, 3, 0);
  }

  @Test
  void anotherVersionIsRefused() {
    FileRef manifest =
        new Manifest(
                Manifest.VERSION + 1, List.of(), new byte[0], new int[1], new int[1], List.of())
            .save(files.sink("job"));
    FileRef part = files.sink("job").save(new byte[] {ResultFile.VERSION + 1}, 1);

    assertThatThrownBy(() -> Manifest.read(files, manifest)).hasMessageContaining("version");
    assertThatThrownBy(() -> ResultFile.read(files, part)).hasMessageContaining("version");
  }
}
