package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.catalogue.review.SourceSurvey;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceSurveyTest {
  @Test
  void countsOnlyTheLiveRecordsOfEachSource(@TempDir Path scratch) {
    Random random = new Random(3);
    TestCatalogue test = new TestCatalogue(scratch, 2 << 10);
    for (int night = 0; night < 3; night++) {
      for (String source : List.of("a", "a1", "b")) {
        test.load(
            source,
            Stream.generate(() -> LastingIdsTest.change(source, 90, random)).limit(60).toList());
      }
      test.publish(100);
    }
    Map<String, SourceSurvey.Source> expected = new TreeMap<>();
    for (String source : List.of("a", "a1", "b")) {
      List<Long> shares =
          test.entities().stream()
              .map(members -> members.stream().filter(id -> id.startsWith(source + ":")).count())
              .filter(share -> share > 0)
              .toList();
      long records = shares.stream().mapToLong(Long::longValue).sum();
      expected.put(source, new SourceSurvey.Source(records, records - shares.size(), Map.of()));
    }

    Catalogue.Kept latest = test.catalogue.editions().getFirst();
    assertThat(test.run(new SourceSurvey(latest, test.pinned(latest))))
        .isEqualTo(new SourceSurvey.Findings(expected));
    assertThat(expected.get("a").duplicates()).isPositive();
  }
}
