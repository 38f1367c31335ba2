package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

class CodePageTest {
  /** Every place of a page, after checking its counts against them. */
  static long[] places(CodePage page) {
    boolean[] wanted = new boolean[page.outcomes().length];
    Arrays.fill(wanted, true);
    int[] counts = new int[wanted.length];
    long[] places = new long[IntStream.of(page.counts()).sum()];
    page.scan(
        wanted,
        (place, index) -> {
          places[place] = page.outcomes()[index];
          counts[index]++;
        });
    assertThat(counts).isEqualTo(page.counts()).isEqualTo(page.recount());
    return places;
  }

  @Test
  void pagesSurviveWritingAndScanForOneOutcome() {
    Random random = new Random(1);
    for (int kinds : new int[] {1, 2, 5, 300, 70_000}) {
      for (int longestRun : new int[] {1, 3, 200, 40_000}) {
        long[] places = new long[100_000];
        for (int place = 0; place < places.length; ) {
          int end = Math.min(places.length, place + 1 + random.nextInt(longestRun));
          Arrays.fill(places, place, end, ((long) random.nextInt(kinds) << 44) - 1);
          place = end;
        }
        ByteWriter out = new ByteWriter();
        CodePage.of(places, places.length).writeTo(out);
        CodePage page = CodePage.readFrom(new ByteReader(out.toArray()));
        assertThat(places(page)).isEqualTo(places);

        boolean[] wanted = new boolean[page.outcomes().length];
        int chosen = random.nextInt(wanted.length);
        wanted[chosen] = true;
        IntArrayList visited = new IntArrayList();
        page.scan(wanted, (place, _) -> visited.add(place));
        assertThat(visited.toIntArray())
            .isEqualTo(
                IntStream.range(0, places.length)
                    .filter(p -> places[p] == page.outcomes()[chosen])
                    .toArray());
      }
    }
  }

  @Test
  void referenceRowsWithExceptionsScanForAnyOutcomes() {
    Random random = new Random(2);
    for (int values : new int[] {3, 70, 5000}) {
      ScoreModel model = new ScoreModel(0, IntStream.range(0, 7).mapToObj(c -> near(c)).toList());
      Scorer scorer = Scorers.create(model, 1 << 28);
      List<CodePage> pages = new ArrayList<>();
      scorer.scoreTile(
          scorer.prepare(numbers(300, values, random)),
          scorer.prepare(numbers(1000, values, random)),
          null,
          (_, _, _, _, page) -> pages.add(page));
      CodePage page = pages.getFirst();
      long[] places = places(page);
      boolean[] wanted = new boolean[page.outcomes().length];
      Set<Long> chosen = new HashSet<>();
      for (int index = 0; index < wanted.length; index++) {
        wanted[index] = random.nextBoolean() && chosen.add(page.outcomes()[index]);
      }
      IntArrayList visited = new IntArrayList();
      page.scan(wanted, (place, _) -> visited.add(place));
      assertThat(visited.toIntArray())
          .isEqualTo(
              IntStream.range(0, places.length).filter(p -> chosen.contains(places[p])).toArray());
      assertThat(everyNth(page, wanted, 777))
          .isEqualTo(visited.intStream().filter(place -> place % 777 == 0).toArray());
    }
  }

  @Test
  void aPageOfResultVersionOneStillReads() {
    ByteWriter packed = new ByteWriter();
    // Runs of 3, 1 and 2 places, of which the last returns to the first one's outcome.
    PageWriter.pack(new byte[] {4, 1, 2}, 3, packed);
    PageWriter.pack(new byte[] {1}, 1, packed);
    assertThat(places(new CodePage(new long[] {7, 9}, new int[] {5, 1}, packed.toArray())))
        .containsExactly(7, 7, 7, 9, 7, 7);
  }

  /** Scans with a visitor that lets the reader skip. */
  private static int[] everyNth(CodePage page, boolean[] wanted, int step) {
    IntArrayList found = new IntArrayList();
    page.scanRuns(
        wanted,
        new CodePage.RunVisitor() {
          private int next;

          @Override
          public void accept(int first, int end, int index) {
            for (next = Math.ceilDiv(first, step) * step; next < end; next += step) {
              found.add(next);
            }
          }

          @Override
          public int firstNeeded() {
            return next;
          }
        });
    return found.toIntArray();
  }

  private static Comparison near(int field) {
    return new Comparison(
        "f" + field,
        List.of(
            new Comparison.Level(new Condition.Exact(), 2),
            new Comparison.Level(new Condition.Within(BigDecimal.TWO), 1)),
        0);
  }

  /** Seven fields, of which the first rises through the rows and the others are random. */
  private static Column[] numbers(int rows, int values, Random random) {
    Column[] fields = new Column[7];
    Arrays.setAll(
        fields,
        field ->
            Column.of(
                IntStream.range(0, rows)
                    .map(row -> field == 0 ? row * 9 / rows : random.nextInt(values))
                    .mapToObj(value -> List.of(Integer.toString(value)))
                    .toList()));
    return fields;
  }

  @Test
  void anEmptyPageHasNoPlaces() {
    assertThat(places(CodePage.of(new long[3], 0))).isEmpty();
  }
}
