package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;

class AnchorsTest {
  @Test
  void onlyTheLatestStayIfNoEditionCanBeMadeFromTheNext() {
    Catalogue catalogue = folded(_ -> false);

    assertThat(catalogue.whole().size()).isEqualTo(502);
    assertThat(catalogue.oldest()).isOne();
    assertThat(catalogue.originOf(1_501)).isEqualTo(1_501);
    assertThatThrownBy(() -> catalogue.originOf(1_500)).hasMessageContaining("1500 is older");
  }

  @Test
  void spareOnesThinOutEvenlyAndCostNoPublicationItsRecords() {
    Catalogue catalogue = folded(number -> number % 5 != 0);

    assertThat(catalogue.whole().size()).isEqualTo(400 + 500 + 2);
    for (long number = 1; number <= 2_000; number++) {
      assertThat(catalogue.originOf(number))
          .isBetween(number, number % 5 == 0 ? number : number + 3);
    }
  }

  /** With 2,000 anchors. */
  private static Catalogue folded(LongPredicate isSpare) {
    List<PublicationInfo> publications = new ArrayList<>();
    List<Catalogue.Kept> editions = new ArrayList<>();
    for (long number = 1; number <= 2_002; number++) {
      FileRef file = new FileRef("publish-" + number + ".1", 1, List.of());
      publications.add(
          new PublicationInfo(
              number, number, "job", null, 1, 1, ChangeCounts.NONE, file, false, null));
      editions.addFirst(new Catalogue.Kept(new PublishedJob("job", 0, 0), file, List.of(), null));
    }
    List<Long> folded = LongStream.rangeClosed(1, 2_000).boxed().toList();
    List<FileRef> volumes = List.of(new FileRef("archive-1.1", 1, List.of()));
    List<Long> needed = folded.stream().filter(number -> !isSpare.test(number)).toList();
    List<Long> spare = folded.stream().filter(isSpare::test).toList();

    return new Catalogue("d", 2_002, publications, editions, Archive.NONE)
        .folded(new Archive.Fold(List.of(), volumes, folded, needed, spare))
        .orElseThrow();
  }
}
