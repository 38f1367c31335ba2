package org.evenmatch.entity.stored;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.evenmatch.entity.Books;
import org.evenmatch.entity.stored.LargestEntities.Sized;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class LargestEntitiesTest {
  @TempDir private Path scratch;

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
    EntitySet set = store(3, memory);

    assertThat(set.largest().first(2))
        .containsExactly(new Sized("5000-0", 500), new Sized("4000-0", 400));
    requireExact(files, set);
  }

  @Test
  void aLookUpOfAnyMemberReadsLittleOfTheTables() {
    EntitySet set = store(1, 64 << 20);
    for (int entity = 3; entity < 5_000; entity += 4) {
      AtomicLong bytes = new AtomicLong();
      FileSource counting =
          (file, offset, length) -> {
            bytes.addAndGet(length);
            return files.read(file, offset, length);
          };
      assertThat(set.entityOf(counting, entity + "-2", 1))
          .contains(new EntitySet.Entity(entity + "-0", 4, List.of(entity + "-0")));
      assertThat(bytes.get()).isLessThan(FileRefs.bytesIn(set) / 12);
    }
  }

  private EntitySet store(int workers, long memory) {
    List<Books.Book> books = new ArrayList<>();
    for (int entity = 1; entity <= 10_000; entity++) {
      int size = entity % 1_000 == 0 && entity <= 5_000 ? entity / 10 : 1 + entity % 4;
      for (int member = 0; member < size; member++) {
        books.add(Books.Book.of(null, entity + "-" + member, entity, -1, 1, 1, 1));
      }
    }
    return new Books(books, EntityRules.NONE, 1).run(files, scratch, workers, memory);
  }
}
