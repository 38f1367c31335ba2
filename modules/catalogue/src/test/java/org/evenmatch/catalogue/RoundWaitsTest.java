package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.IncrementalEntityFlow;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredResult;
import org.evenmatch.runtime.WaitCounter;
import org.evenmatch.runtime.WaitCounter.Counted;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The longest chains of waits in small rounds, as {@link WaitCounter} counts them. Each round has
 * 120 changes of 60 sources, with deletions, and two of them in a giant block.
 */
class RoundWaitsTest {
  private static final String JOB =
      """
      dataset: d
      fields: {group: {from: v, normalize: [{prefix: 6}]}, own: {from: v, normalize: [{prefix: 10}]}}
      blocking: [[group], [own]]
      threshold: 1
      compare: [{field: own, levels: [{exact: true, weight: 5}]}]
      """;
  private static final int SOURCES = 60;
  private static final int EACH = 2000;
  private static final int GIANT = 3000;
  private static final int WARM_UP = 3;
  private static final int ROUNDS = 20;

  private static final List<Round> rounds = new ArrayList<>();

  private record Round(Counted job, Counted entities, Counted publication) {}

  @BeforeAll
  static void play(@TempDir Path scratch) {
    Day day = new Day(scratch);
    day.round();
    for (int round = 0; round < WARM_UP + ROUNDS; round++) {
      day.change();
      rounds.add(day.round());
    }
    rounds.subList(0, WARM_UP).clear();
  }

  @Test
  void theJob() {
    List<Counted> runs = rounds.stream().map(Round::job).toList();
    assertAtMost(runs, Counted::stages, 8, 8);
    assertAtMost(runs, Counted::reads, 7, 8);
  }

  @Test
  void theEntities() {
    List<Counted> runs = rounds.stream().map(Round::entities).toList();
    assertAtMost(runs, Counted::stages, 3, 5);
    assertAtMost(runs, Counted::reads, 10, 12);
  }

  @Test
  void thePublication() {
    List<Counted> runs = rounds.stream().map(Round::publication).toList();
    assertAtMost(runs, Counted::stages, 11, 11);
    assertAtMost(runs, Counted::reads, 16, 20);
  }

  private static void assertAtMost(
      List<Counted> runs, ToIntFunction<Counted> chain, int median, int worst) {
    List<Counted> sorted = runs.stream().sorted(Comparator.comparingInt(chain)).toList();
    Counted middle = sorted.get(sorted.size() / 2);
    assertThat(chain.applyAsInt(middle)).as(middle.trace()).isLessThanOrEqualTo(median);
    assertThat(chain.applyAsInt(sorted.getLast()))
        .as(sorted.getLast().trace())
        .isLessThanOrEqualTo(worst);
  }

  /** A followed catalogue. Blocks have about four records, and one record in twenty has no key. */
  private static final class Day {
    private final MemoryFiles files = new MemoryFiles();
    private final WaitCounter leader = new WaitCounter(4, files);
    private final List<Batch> batches = new ArrayList<>();
    private final Random random = new Random(1);
    private final Path scratch;
    private Catalogue catalogue = Catalogue.empty("d");
    private IncrementalFlow.Parent parent;
    private FileRef entities;
    private int issue;

    Day(Path scratch) {
      this.scratch = scratch;
      for (int source = 0; source < SOURCES; source++) {
        int own = source;
        load(
            source,
            IntStream.range(0, EACH)
                .mapToObj(at -> row(own, at, at < GIANT / SOURCES ? ofGiant() : ofOther()))
                .toList());
      }
    }

    private String ofGiant() {
      return "giant-" + (1000 + random.nextInt(GIANT / 2));
    }

    private String ofOther() {
      return random.nextInt(20) == 0
          ? ""
          : (100_000 + random.nextInt(SOURCES * EACH / 4)) + "-" + random.nextInt(3);
    }

    private static Row row(int source, int number, String value) {
      return new Row("s" + source + ":" + number, value);
    }

    private void load(int source, List<Row> rows) {
      batches.add(TestSnapshots.batch(files, scratch, "s" + source, false, rows, 10_000));
    }

    void change() {
      for (int source = 0; source < SOURCES; source++) {
        int first = source == 0 ? issue : GIANT / SOURCES + random.nextInt(EACH / 2);
        String value = source <= 1 ? ofGiant() : source % 5 == 0 ? null : ofOther();
        load(source, List.of(row(source, first, value), row(source, EACH + issue, ofOther())));
      }
    }

    Round round() {
      Snapshot snapshot = new Snapshot(List.copyOf(batches));
      MatchFlow full = new MatchFlow(JOB, snapshot);
      IncrementalFlow.Parent before =
          parent == null
              ? null
              : parent.changedBy(SnapshotChanges.between(parent.snapshot(), snapshot));
      Counted job =
          leader.run(before == null ? full : new IncrementalFlow(full, before).following(null));
      MatchResult result = (MatchResult) job.commit().result();
      assertThat(result.origin().parent() != null).isEqualTo(before != null);

      StoredResult stored = StoredResult.open(files, JOB, result);
      EntityFlow all = new EntityFlow(snapshot, stored.manifest(), JOB, 1, List.of());
      Flow grouping =
          before == null
              ? all
              : new IncrementalEntityFlow(
                      all,
                      new IncrementalEntityFlow.Earlier(
                          before, List.of(), entities, List.of(result)))
                  .following(FoldedLayers.NEVER);
      Counted grouped = leader.run(grouping);
      entities = (FileRef) grouped.commit().result();

      PublishFlow.Previous previous =
          before == null
              ? null
              : new PublishFlow.Previous(
                  catalogue.editions().getFirst(),
                  before.snapshot(),
                  true,
                  true,
                  List.of(),
                  null,
                  null);
      Counted published =
          leader.run(
              new PublishFlow(++issue, JOB, snapshot, entities, previous)
                  .following(FoldedLayers.NEVER, null));
      PublishedJob named =
          new PublishedJob(
              "job-" + issue, batches.size(), batches.size(), PublishedKeys.of(stored));
      catalogue =
          catalogue.publish(named, (PreparedEdition) published.commit().result(), 1, 0, files);
      parent = new IncrementalFlow.Parent(named.id(), JOB, result, snapshot);
      return new Round(job, grouped, published);
    }
  }
}
