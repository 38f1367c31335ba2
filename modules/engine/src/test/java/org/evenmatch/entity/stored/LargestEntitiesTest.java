package org.evenmatch.entity.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.entity.Books;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.stored.LargestEntities.Sized;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class LargestEntitiesTest {
  private static final int PAGES = 32;

  private final MemoryFiles files = new MemoryFiles();

  /** Requires that a set's ranking is that of its rows. */
  public static void requireExact(MemoryFiles files, EntitySet set) {
    List<Sized> all =
        Books.rows(files, set).values().stream()
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
            .entrySet()
            .stream()
            .map(each -> new Sized(each.getKey(), each.getValue()))
            .filter(each -> each.size() > 1)
            .sorted(
                Comparator.comparingLong((Sized each) -> -each.size())
                    .thenComparing(Sized::entityId))
            .toList();
    List<Sized> kept = set.largest().entities();
    int length = set.largest().whole() ? all.size() : Math.max(LargestEntities.MOST, kept.size());
    assertThat(kept).isEqualTo(all.subList(0, length));
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 64 << 20})
  void ranksAStoredSetExactly(long memory) {
    EntitySet set = store(16);
    EntityRanking flow =
        new EntityRanking(new Snapshot(List.of()), (FileRef) set.commit(files).result());
    LargestEntities largest =
        (LargestEntities) new LocalFlows(3, memory, files).run(flow).commit().result();

    assertThat(largest.first(2))
        .containsExactly(new Sized("5000-0", 500), new Sized("4000-0", 400));
    requireExact(files, set.with(largest));
  }

  @Test
  void aLookUpOfAnyMemberReadsLittleOfItsPart() {
    EntitySet set = store(1);
    for (int entity = 3; entity < 5_000; entity += 4) {
      AtomicLong bytes = new AtomicLong();
      FileSource counting =
          (file, offset, length) -> {
            bytes.addAndGet(length);
            return files.read(file, offset, length);
          };
      assertThat(set.entityOf(counting, entity + "-2", 1))
          .contains(new EntitySet.Entity(entity + "-0", 4, List.of(entity + "-0")));
      assertThat(bytes.get()).isLessThan(set.parts().getFirst().size() / 4);
    }
  }

  private EntitySet store(int partCount) {
    List<EntityFile.Writer> writers =
        Stream.generate(() -> new EntityFile.Writer(PAGES)).limit(partCount).toList();
    long records = 0;
    for (int entity = 1; entity <= 5_000; entity++) {
      int size = entity % 1_000 == 0 ? entity / 10 : 1 + entity % 4;
      for (int member = 0; member < size; member++, records++) {
        IdView id = IdView.of(entity + "-" + member);
        writers
            .get(IdView.partition(id.hash(), partCount))
            .add(EntityFile.Listing.ENTITIES, id, IdView.of(entity + "-0"));
      }
    }
    List<FileRef> parts = new ArrayList<>();
    for (EntityFile.Writer writer : writers) {
      var _ =
          writer.save(
              (bytes, length) -> {
                parts.add(files.save(bytes, length));
                return parts.getLast();
              });
    }
    return EntitySet.of(new SaveEntities.Counts(records, 5_000, 0, 0), PAGES, parts, null);
  }
}
