package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.junit.jupiter.api.Test;

class FileAuditTest {
  private static final String JOB = "{dataset: d, blocking: [[k]], compare: []}";
  private static final int MEMBERS = 12;

  private final MemoryFiles files = new MemoryFiles();

  @Test
  void agreesWithALookAtEveryPlace() {
    int sampled = 0;
    int refused = 0;
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      int columns = 1 + random.nextInt(5);
      PageShape.Rectangle shape =
          new PageShape.Rectangle(random.nextInt(4), random.nextInt(10), columns);
      long[] places = new long[columns * (1 + random.nextInt(4))];
      List<FileAudit.Sample> pairs = new ArrayList<>();
      Histogram histogram = new Histogram(new Outcomes(JobFile.parse(JOB).model()));
      boolean sound = true;
      for (int place = 0; place < places.length; place++) {
        places[place] = place > 0 && random.nextBoolean() ? places[place - 1] : random.nextInt(4);
        int left = shape.firstRow() + place / columns;
        int right = shape.firstColumn() + place % columns;
        if (places[place] == 3 || places[place] == Scorer.SKIPPED) {
          places[place] = Scorer.SKIPPED;
        } else {
          sound &= left < right && right < MEMBERS;
          pairs.add(new FileAudit.Sample("m" + left, "m" + right, places[place]));
          histogram.add(places[place], 2);
        }
      }
      FileRef file = file(shape, CodePage.of(places, places.length));
      FileAudit twice =
          new FileAudit(
              JOB, Collections.nCopies(2, MaskedFile.whole(file, 0)), new int[] {3, 0}, seed);

      if (sound) {
        FileAudit.Answer answer = Wire.decode(Wire.encode(twice.run(files)), twice.answerType());
        assertThat(answer.pairs()).containsExactly(pairs.size(), pairs.size());
        assertThat(answer.histogram()).isEqualTo(histogram.encode());
        assertThat(answer.samples()).hasSizeLessThan(4).allMatch(pairs::contains);
        sampled += answer.samples().size();
      } else {
        assertThatThrownBy(() -> twice.run(files)).hasMessageContaining("outside its members");
        refused++;
      }
    }
    assertThat(sampled).isGreaterThan(1000);
    assertThat(refused).isGreaterThan(500);
  }

  @Test
  void refusesAPageThatDisagreesWithItsCounts() {
    CodePage page = CodePage.of(new long[] {0, 0, 0, 1}, 4);
    for (int[] counts : new int[][] {{2, 2}, {1, 1}, {5, 1}}) {
      FileRef file =
          file(
              new PageShape.Rectangle(0, 6, 2),
              new CodePage(page.outcomes(), counts, page.packed()));

      assertThatThrownBy(
              () ->
                  new FileAudit(JOB, List.of(MaskedFile.whole(file, 0)), new int[1], 0).run(files))
          .hasMessageContaining("disagrees with its counts");
    }
  }

  private FileRef file(PageShape shape, CodePage page) {
    List<FileRef> saved = new ArrayList<>();
    ResultWriter writer =
        new ResultWriter(
            (content, length) -> {
              saved.add(files.save(content, length));
              return saved.getLast();
            },
            new Outcomes(new ScoreModel(0, List.of())),
            1 << 28);
    writer.members(
        List.of(Column.of(IntStream.range(0, MEMBERS).mapToObj(i -> List.of("m" + i)).toList())));
    writer.page(shape, page);
    writer.finish();
    return saved.getFirst();
  }
}
