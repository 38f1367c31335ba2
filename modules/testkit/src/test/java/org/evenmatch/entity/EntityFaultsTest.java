package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.base.Wire;
import org.evenmatch.entity.Books.Book;
import org.evenmatch.entity.component.ContractionLimits;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.execution.StageFaults;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.EntityRules;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Entities are the same wherever the nodes fail. */
class EntityFaultsTest {
  private static final int NONE = -1;

  private final MemoryFiles files = new MemoryFiles();
  @TempDir private Path scratch;

  @ParameterizedTest
  @EnumSource
  void inEveryStage(StageFaults.Fault fault) {
    assertThat(stagesUnder(fault, chains())).contains("scan", "conflicts", "split", "save");
  }

  /** The long chain has another edition every ten records, so its entities are small. */
  @ParameterizedTest
  @EnumSource
  void inEveryStageOfASparseComponent(StageFaults.Fault fault) {
    List<Book> chain =
        IntStream.range(0, 1100)
            .mapToObj(
                i -> Book.of(null, "r" + i, i / 4, (i + 2) / 4, 1, 1, i % 10 == 0 ? NONE : i / 10))
            .toList();

    assertThat(stagesUnder(fault, chain))
        .contains("matches-sparse", "split-sparse", "save")
        .doesNotContain("conflicts");
  }

  private Set<String> stagesUnder(StageFaults.Fault fault, List<Book> records) {
    Books books = new Books(records, new EntityRules(-20, false), 1);
    Map<String, String> expected = books.expected();

    return new StageFaults(
            scratch,
            files,
            64 << 20,
            books.flow(files, scratch, 5),
            result -> assertThat(rows(result).equals(expected)).as("all entities").isTrue())
        .inEveryStage(fault);
  }

  @Test
  void inEveryRoundOfContraction() {
    Books books = new Books(chains().subList(1100, 1400), EntityRules.NONE, 1);
    Map<String, String> expected = books.expected();
    Flow flow = books.flow(files, scratch, 5);
    Set<String> stages =
        new StageFaults(
                scratch,
                files,
                64 << 20,
                context -> {
                  // So little fits a task that there are several homes and rounds.
                  context.decide(
                      "entity-sizes",
                      ContractionLimits.class,
                      () -> new ContractionLimits(16, 50, 12, 4000, 64 << 20, 5));
                  return flow.run(context);
                },
                result -> assertThat(rows(result).equals(expected)).as("all entities").isTrue())
            .inEveryStage(StageFaults.Fault.THE_LEADER_AND_A_WORKER_DIE);

    assertThat(stages).contains("contract-0", "contract-1", "contract-2", "save");
  }

  /** A chain of over 1,000 records and short ones, all with conflicts between editions. */
  private static List<Book> chains() {
    List<Book> books = new ArrayList<>();
    for (int i = 0; i < 1400; i++) {
      int place = i < 1100 ? i : i + i / 10 * 10;
      int edition = i % 3 == 0 ? NONE : i % 3;
      books.add(Book.of(null, "r" + i, place / 4, (place + 2) / 4, 1, 1, edition));
    }
    return books;
  }

  private Map<String, String> rows(byte[] result) {
    return Books.rows(files, EntitySet.read(files, Wire.decode(result, FileRef.class)));
  }
}
