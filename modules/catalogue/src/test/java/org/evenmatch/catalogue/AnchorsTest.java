package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;

class AnchorsTest {
  @Test
  void onlyTheLatestStayIfNoEditionCanBeMadeFromTheNext() {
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

    Catalogue catalogue =
        new Catalogue("d", 2_002, publications, editions, Archive.NONE)
            .folded(new Archive.Fold(List.of(), volumes, folded, folded))
            .orElseThrow();

    assertThat(catalogue.whole().size()).isEqualTo(502);
    assertThat(catalogue.oldest()).isOne();
    assertThat(catalogue.originOf(1_501)).isEqualTo(1_501);
    assertThatThrownBy(() -> catalogue.originOf(1_500)).hasMessageContaining("1500 is older");
  }
}
