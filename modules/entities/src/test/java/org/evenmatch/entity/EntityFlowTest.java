package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.entity.component.LevelOutput;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.LargestEntitiesTest;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.KeyHash;
import org.evenmatch.job.Revisions;
import org.evenmatch.record.Column;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.result.ScoreSummary;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntityFlowTest {
  private static final String JOB =
      """
      dataset: d
      blocking: [[v]]
      compare: [{field: v, levels: [{exact: true, weight: 5}], else: -5}]
      """;
  private static final long MATCH = 0;
  private static final long MISMATCH = 1;

  /** One member against some others, all with one outcome. */
  private record Pairs(String id, List<String> others, long outcome) {}

  private final MemoryFiles files = new MemoryFiles();
  private final List<String> stages = new ArrayList<>();
  private long mostLinks;
  @TempDir private Path scratch;

  @Test
  void randomGraphsAgreeWithASearch() {
    for (int seed = 0; seed < 80; seed++) {
      Random random = new Random(seed);
      // U+FF5E sorts after U+1F600 in UTF-16 and before it in UTF-8.
      List<String> ids =
          IntStream.range(0, 2 + random.nextInt(400))
              .mapToObj(i -> List.of("a", "\uFF5E", "\uD83D\uDE00").get(random.nextInt(3)) + i)
              .map(id -> id.hashCode() % 4 == 0 ? "long-".repeat(11 + id.length()) + id : id)
              .toList();
      List<Pairs> pairs = new ArrayList<>();
      for (int left = random.nextInt(ids.size() * (seed % 8 == 0 ? 12 : 1)); left > 0; left--) {
        List<String> members =
            random
                .ints(0, ids.size())
                .distinct()
                .limit(Math.min(ids.size(), 2 + random.nextInt(3)))
                .mapToObj(ids::get)
                .toList();
        pairs.add(
            new Pairs(
                members.getFirst(),
                members.subList(1, members.size()),
                random.nextInt(4) == 0 ? MISMATCH : MATCH));
      }
      check(ids, pairs, 1 + random.nextInt(4), List.of(2_000L, 20_000L, 64L << 20).get(seed % 3));
    }
    assertThat(stages).contains("contract-3");
  }

  @Test
  void aSortedChainTakesALogarithmicNumberOfRounds() {
    List<String> ids = IntStream.range(0, 100_000).mapToObj("%06d"::formatted).toList();
    List<Pairs> links =
        IntStream.range(1, ids.size())
            .mapToObj(i -> new Pairs(ids.get(i), List.of(ids.get(i - 1)), MATCH))
            .collect(Collectors.toList());
    Collections.shuffle(links, new Random(1));
    assertThat(check(ids, links, 4, 1_000_000).entities()).isOne();
    assertThat(stages.stream().filter(name -> name.startsWith("contract"))).hasSizeBetween(3, 17);
  }

  @Test
  void aDenseComponentNeverGainsLinks() {
    Random random = new Random(2);
    List<String> ids = IntStream.range(0, 6_000).mapToObj(i -> "r" + i).toList();
    List<Pairs> links =
        Stream.generate(
                () -> random.ints(0, ids.size()).distinct().limit(2).mapToObj(ids::get).toList())
            .limit(40_000)
            .map(pair -> new Pairs(pair.getFirst(), List.of(pair.getLast()), MATCH))
            .toList();
    check(ids, links, 4, 200_000);
    assertThat(mostLinks).isLessThanOrEqualTo(2L * links.size());
    assertThat(stages.stream().filter(name -> name.startsWith("contract"))).hasSizeLessThan(9);
  }

  @Test
  void identicalRecordsBecomeOneStar() {
    List<String> ids = IntStream.range(0, 5_000).mapToObj(i -> "r" + i).toList();
    List<Pairs> pairs =
        List.of(
            new Pairs(ids.getLast(), ids.subList(0, 4_999), MATCH),
            new Pairs(ids.get(1), ids.subList(2, 5_000), MATCH));
    assertThat(check(ids, pairs, 3, 64 << 20).entities()).isOne();
    assertThat(mostLinks).isEqualTo(5_000);
    assertThat(stages).containsExactly("scan", "contract-0", "rows", "save");
  }

  @Test
  void anEmptySnapshotHasNoEntities() {
    assertThat(check(List.of(), List.of(), 2, 64 << 20).records()).isZero();
  }

  private EntitySet check(List<String> ids, List<Pairs> pairs, int workers, long memory) {
    Batch batch =
        TestSnapshots.batch(
            files,
            scratch,
            null,
            false,
            ids.stream().map(id -> new TestSnapshots.Row(id, "v")).toList(),
            1000);
    EntityFlow flow = new EntityFlow(new Snapshot(List.of(batch)), result(pairs), JOB, 5);
    Flow.Commit commit =
        new LocalFlows(workers, memory, files).run(context -> flow.run(watched(context))).commit();
    EntitySet set = EntitySet.read(files, (FileRef) commit.result());
    assertThat(commit.keep()).containsAll(set.files()).contains((FileRef) commit.result());

    Map<String, String> expected = search(ids, pairs);
    Map<String, String> found = Books.rows(files, set);
    assertThat(found.equals(expected)).as("the entities equal those of a search").isTrue();
    assertThat(set.entities()).isEqualTo(new HashSet<>(expected.values()).size());
    LargestEntitiesTest.requireExact(files, set);
    assertThat(set.entityOf(files, "unknown", 5)).isEmpty();
    for (String id : ids.subList(0, Math.min(3, ids.size()))) {
      List<String> members =
          ids.stream()
              .filter(other -> expected.get(other).equals(expected.get(id)))
              .sorted(Books.BYTE_ORDER)
              .toList();
      assertThat(set.entityOf(files, id, 5))
          .contains(
              new EntitySet.Entity(
                  members.getFirst(), members.size(), members.stream().limit(5).toList()));
    }
    return set;
  }

  private static Map<String, String> search(List<String> ids, List<Pairs> pairs) {
    Map<String, List<String>> neighbours = new HashMap<>();
    ids.forEach(id -> neighbours.put(id, new ArrayList<>()));
    pairs.stream()
        .filter(some -> some.outcome() == MATCH)
        .forEach(
            some -> {
              neighbours.get(some.id()).addAll(some.others());
              some.others().forEach(other -> neighbours.get(other).add(some.id()));
            });
    Map<String, String> entities = new HashMap<>();
    for (String first : ids.stream().sorted(Books.BYTE_ORDER).toList()) {
      for (ArrayDeque<String> open = new ArrayDeque<>(List.of(first)); !open.isEmpty(); ) {
        String id = open.pop();
        if (entities.putIfAbsent(id, first) == null) {
          open.addAll(neighbours.get(id));
        }
      }
    }
    return entities;
  }

  /** Writes many small files, each of which claims enough pairs to be a task of its own. */
  private Manifest result(List<Pairs> pairs) {
    Outcomes outcomes = new Outcomes(JobFile.parse(JOB).model());
    List<Manifest.Part> parts = new ArrayList<>();
    DoubleArrayList maxScores = new DoubleArrayList();
    int each = Math.max(3, pairs.size() / 200);
    for (int first = 0; first < pairs.size(); first += each) {
      List<FileRef> saved = new ArrayList<>();
      ResultWriter writer =
          new ResultWriter(
              (content, length) -> {
                saved.add(files.save(content, length));
                return saved.getLast();
              },
              outcomes,
              1 << 28);
      for (Pairs some : pairs.subList(first, Math.min(pairs.size(), first + each))) {
        int count = some.others().size();
        int row =
            writer.members(
                List.of(
                    Column.of(
                        Stream.concat(Stream.of(some.id()), some.others().stream())
                            .map(List::of)
                            .toList())));
        writer.page(
            new PageShape.Rectangle(row, row + 1, count),
            CodePage.of(LongStream.generate(some::outcome).limit(count).toArray(), count));
      }
      maxScores.add(writer.finish().contents().getFirst().maxScore());
      parts.add(new Manifest.Part(saved.getFirst(), 2_000_000_000L));
    }
    return Manifest.of(
        Revisions.current(JobFile.parse(JOB)),
        parts,
        new Manifest.Index(
            KeyHash.STRONG, new int[] {0, 1}, new int[] {0, parts.size()}, List.of(), true),
        new Histogram(outcomes),
        maxScores.toDoubleArray(),
        ScoreSummary.Kept.NONE);
  }

  /** Notes the names of the stages, and the most links that any of them sent. */
  private FlowContext watched(FlowContext context) {
    return Books.watched(
        context,
        stage -> {
          stages.add(stage.name());
          long links =
              stage.await().stream()
                  .mapToLong(task -> task.summary() instanceof LevelOutput sent ? sent.links() : 0)
                  .sum();
          mostLinks = Math.max(mostLinks, links);
        });
  }
}
