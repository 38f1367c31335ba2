package org.evenmatch.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;

class ResultWriterTest {
  private static final int MEMORY = 1 << 20;
  private static final int OUTCOMES = 120;

  @Test
  void aFileEndsBeforeTheCountsOfItsPagesWithMatchesOutgrowTheTask() {
    List<String> compare =
        IntStream.range(0, 5)
            .mapToObj("{field: f%d, levels: [{exact: true, weight: 1}], else: 0}"::formatted)
            .toList();
    String job = "{dataset: d, blocking: [[key]], threshold: 1, compare: %s}".formatted(compare);
    ResultWriter writer =
        new ResultWriter(new MemoryFiles(), new Outcomes(JobFile.parse(job).model()), 1, MEMORY);
    int[] counts = new int[OUTCOMES];
    Arrays.fill(counts, 1);
    CodePage page =
        new CodePage(
            LongStream.range(0, OUTCOMES).toArray(), counts, CodePage.of(new long[1], 1).packed());
    Column ids = Column.of(IntStream.range(0, OUTCOMES).mapToObj(i -> List.of("r" + i)).toList());

    for (int tile = 0; tile < 1000; tile++) {
      ResultWriter.Corner corner = writer.tile(ids, ids);
      writer.page(new PageShape.Rectangle(corner.row(), corner.column(), OUTCOMES), page);
    }

    // Each pair has an outcome of its own in its page.
    assertThat(writer.endFiles())
        .isNotEmpty()
        .allSatisfy(
            file -> assertThat(file.pairs() * (Long.BYTES + Integer.BYTES)).isLessThan(MEMORY / 8));
  }
}
