package org.evenmatch.service.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Archive;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedJob;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.metadata.reference.SwapOnce;
import org.evenmatch.service.load.Caller;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogueLogTest {
  @ParameterizedTest
  @CsvSource({"0, 5", "-3600000, 5", "3600000, 5", "0, 2500", "-3600000, 20000"})
  void aPublicationOutrunsHarvestersOnAnyClockAndASlowLog(long skew, long latency) {
    PublicationClock clock = new PublicationClock();
    long now = 10_000_998;
    int attempts = 0;
    long time;
    do {
      time = clock.next(now + skew, now / 1000 * 1000);
      now += latency;
    } while (++attempts < 100 && time < now / 1000 * 1000);

    assertThat(attempts).isLessThanOrEqualTo(latency < 1000 ? 2 : 8);
    assertThat(time - Math.max(0, skew)).isLessThanOrEqualTo(now + latency);
  }

  @Test
  void onlyTheSwapOfANewPublicationStatesATime() {
    FileRef file = new MemoryFiles().save(new byte[1], 1);
    var info =
        new PublicationInfo(1, 7_500, "job-1", null, 0, 0, ChangeCounts.NONE, file, false, null);
    var edition = new Catalogue.Kept(new PublishedJob("job-1", 1, 1, null), file, List.of(), null);
    var next =
        new StoredCatalogue.Next(
            new Catalogue("d", 1, List.of(info), List.of(edition), Archive.NONE));

    assertThat(new StoredCatalogue(Catalogue.empty("d"), null, 0, 0).swapFor(next, "c").time())
        .isEqualTo(7_500);
    assertThat(new StoredCatalogue(next.catalogue(), "c", 0, 9_000).swapFor(next, "c").time())
        .isNull();
  }

  @Test
  void onlyAnOlderReceiptAnswersAPublishWhoseLimitItLacks() {
    CatalogueLog.Change change =
        new CatalogueLog.Change(
            "d", new Caller("k", null), "publish job-12 with max_churn 50.0", "job-12", true);
    byte[] older = Wire.encode(Map.of());

    assertThat(change.isAnsweredBy(new SwapOnce.Receipt("publish job-12", older))).isTrue();
    assertThat(change.isAnsweredBy(new SwapOnce.Receipt("publish job-1", older))).isFalse();
    assertThat(change.isAnsweredBy(new SwapOnce.Receipt("publish job-12", Wire.compress(Map.of()))))
        .isFalse();
  }
}
