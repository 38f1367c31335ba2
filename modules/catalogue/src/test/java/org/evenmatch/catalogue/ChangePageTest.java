package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.catalogue.review.ChangePage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChangePageTest {
  @Test
  void thePagesGiveEachChangeOfASourceOnce(@TempDir Path scratch) {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load(
        "a", IntStream.range(0, 300).mapToObj(i -> TestCatalogue.row("a:" + i, i, 0)).toList());
    real.publish(0);
    real.load(
        "a", IntStream.range(0, 200).mapToObj(i -> TestCatalogue.row("a:" + i, i, 1)).toList());
    real.load(
        "b", IntStream.range(0, 35_000).mapToObj(i -> TestCatalogue.row("b:" + i, i, 0)).toList());
    real.publish(0);

    List<ChangePage.Changed> seen = new ArrayList<>();
    for (Long start = 0L; start != null; ) {
      ChangePage page =
          ChangePage.read(
              real.files,
              real.catalogue.history(real.files),
              real.catalogue.latest(),
              "a",
              start,
              20);
      assertThat(page.changes()).hasSize(20).allMatch(ChangePage.Changed::edited);
      seen.addAll(page.changes());
      start = page.next();
    }
    assertThat(seen)
        .map(ChangePage.Changed::id)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 200).mapToObj(i -> "a:" + i).toList());
  }
}
