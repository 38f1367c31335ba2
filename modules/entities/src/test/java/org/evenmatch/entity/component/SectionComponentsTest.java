package org.evenmatch.entity.component;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.CodePage;
import org.junit.jupiter.api.Test;

class SectionComponentsTest {
  @Test
  void rowsGiveTheSameComponentsAsTheirPairs() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<ResultFile.Page> pages = new ArrayList<>();
      long matches = 0;
      int[] expected = IntStream.range(0, 200).toArray();
      for (int page = 0; page < 3; page++) {
        int columns = 1 + random.nextInt(90);
        PageShape.Rectangle shape =
            new PageShape.Rectangle(random.nextInt(190), random.nextInt(110), columns);
        long[] places = new long[columns * (1 + random.nextInt(10))];
        for (int run = random.nextInt(5); run > 0; run--) {
          int first = random.nextInt(places.length);
          Arrays.fill(
              places,
              first,
              Math.min(places.length, first + 1 + random.nextInt(1 << random.nextInt(8))),
              1 + run % 2);
        }
        pages.add(new ResultFile.Page(shape, CodePage.of(places, places.length)));
        for (int place = 0; place < places.length; place++) {
          int a = expected[shape.firstRow() + place / columns];
          int b = expected[shape.firstColumn() + place % columns];
          if (places[place] > 0) {
            matches++;
            Arrays.setAll(
                expected, i -> expected[i] == Math.max(a, b) ? Math.min(a, b) : expected[i]);
          }
        }
      }
      SectionComponents members =
          new SectionComponents(
              new ResultFile.Section(new byte[0], pages), 200, outcome -> outcome > 0);
      int[] roots = IntStream.range(0, 200).toArray();
      members.forEach(some -> some.forEach((int member) -> roots[member] = some.getInt(0)));
      assertThat(roots).isEqualTo(expected);
      assertThat(members.matches(IntList.of(IntStream.range(0, 200).toArray()))).isEqualTo(matches);
    }
  }
}
