package org.evenmatch.score;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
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
    assertThat(counts).isEqualTo(page.counts());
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
  void anEmptyPageHasNoPlaces() {
    assertThat(places(CodePage.of(new long[3], 0))).isEmpty();
  }
}
