package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargestEntitiesTest {
  private static final int PARTS = 16;
  private static final int PAGES = 4;

  @ParameterizedTest
  @CsvSource({"1000000, true", "3000, false"})
  void countsTheLargestExactlyAlsoFromASample(long sampled, boolean complete) {
    List<EntityFile.Writer> writers =
        Stream.generate(() -> new EntityFile.Writer(PAGES, false)).limit(PARTS).toList();
    long records = 0;
    for (int entity = 1; entity <= 5_000; entity++) {
      int size = entity % 1_000 == 0 ? entity / 10 : 1 + entity % 4;
      for (int member = 0; member < size; member++, records++) {
        IdView id = IdView.of(entity + "-" + member);
        writers
            .get(IdView.partition(id.hash(), PARTS))
            .add(EntityFile.Listing.ENTITIES, id, IdView.of(entity + "-0"));
      }
    }
    MemoryFiles files = new MemoryFiles();
    List<FileRef> parts = new ArrayList<>();
    for (EntityFile.Writer writer : writers) {
      var _ =
          writer.save(
              (bytes, length) -> {
                parts.add(files.save(bytes, length));
                return parts.getLast();
              });
    }
    EntitySet set = EntitySet.of(new SaveEntities.Counts(records, 5_000, 0, 0), PAGES, parts, null);

    LargestEntities largest = LargestEntities.of(files, set, 2, sampled);
    assertThat(largest.entities())
        .containsExactly(
            new LargestEntities.Sized("5000-0", 500), new LargestEntities.Sized("4000-0", 400));
    assertThat(largest.complete()).isEqualTo(complete);
  }
}
