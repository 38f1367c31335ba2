package org.evenmatch.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.table.HashSpan;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dcatalogue.seeds=N} plays more histories. */
class RenamedRecordsTest {
  @TempDir private Path scratch;

  private final PlainCatalogue plain = new PlainCatalogue();

  /** Each live record's first id, by its latest. */
  private final NavigableMap<String, String> records = new TreeMap<>();

  private final List<String> removed = new ArrayList<>();
  private final List<String> left = new ArrayList<>();
  private int numbers;
  private boolean goesFarBack;

  static IntStream seeds() {
    return LastingIdsTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aHistoryGivesWhatThePlainRulesDoForRecordsThatKeepTheirIds(int seed) {
    play(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soDoesOneThatGoesBackToAnyPublication(int seed) {
    goesFarBack = true;
    play(seed);
  }

  private void play(int seed) {
    Random random = new Random(seed * 7919L);
    TestCatalogue real = new TestCatalogue(scratch, seed % 2 == 0 ? 2 << 10 : 64 << 20);
    boolean reverts = seed % 3 != 0;
    Map<Integer, LastingId> ids = new HashMap<>();
    List<Map<String, LastingId>> tables = new ArrayList<>();
    for (int night = 0; night < 12; night++) {
      if (goesFarBack && night > 2 && random.nextBoolean()) {
        int number = 1 + random.nextInt(night - 1);
        real.revertTo(number);
        plain.revertTo(number);
      } else if (reverts && night > 1 && random.nextInt(4) == 0) {
        real.become(real.catalogue.revert(real.catalogue.lastNumber(), null, 0));
        plain.revert();
      } else {
        for (int step = night == 0 ? 4 : random.nextInt(3); step >= 0; step--) {
          change(real, random);
          rename(real, random);
        }
        real.publish(100);
        plain.publish(
            real.entities().stream().map(each -> each.stream().map(records::get).toList()).toList(),
            Map.of());
      }
      tables.add(checkEntities(real, ids));
      checkChanges(real, tables);
      if (!goesFarBack) {
        checkChurn(real);
      }
    }
  }

  private void change(TestCatalogue real, Random random) {
    List<TestSnapshots.Row> rows = new ArrayList<>();
    for (String id : List.copyOf(records.keySet())) {
      int dice = random.nextInt(12);
      if (dice == 0) {
        records.remove(id);
        removed.add(id);
        rows.add(new TestSnapshots.Row(id, null));
      } else if (dice < 3) {
        rows.add(TestCatalogue.row(id, random.nextInt(16), 0));
      }
    }
    for (int i = 0; i < 3; i++) {
      String first = number(random);
      String id = !left.isEmpty() && random.nextBoolean() ? left.removeLast() : first;
      records.put(id, first);
      plain.names.put(first, id);
      rows.add(TestCatalogue.row(id, random.nextInt(16), 0));
    }
    real.load("a", rows);
  }

  /** A cycle, or a chain that ends in a new id or in that of a removed record. */
  private void rename(TestCatalogue real, Random random) {
    List<String> chain = new ArrayList<>(records.keySet());
    Collections.shuffle(chain, random);
    chain = chain.subList(0, Math.min(chain.size(), random.nextInt(6)));
    if (chain.isEmpty()) {
      return;
    }
    String last = records.get(chain.getLast());
    boolean published =
        plain.states.reversed().stream()
            .limit(goesFarBack ? plain.states.size() - 1 : 2)
            .allMatch(state -> state.entityOf().containsKey(last));
    int kind = random.nextInt(3);
    String end =
        kind == 0 && chain.size() > 1
            ? chain.getFirst()
            : kind == 1 && published && !removed.isEmpty() ? removed.removeLast() : number(random);
    Map<String, String> table = new LinkedHashMap<>();
    for (int i = 0; i < chain.size(); i++) {
      table.put(chain.get(i), i + 1 < chain.size() ? chain.get(i + 1) : end);
    }
    if (!end.equals(chain.getFirst())) {
      left.add(chain.getFirst());
    }
    real.rename("a", table);
    Map<String, String> moved = new HashMap<>();
    table.forEach((id, next) -> moved.put(next, records.remove(id)));
    records.putAll(moved);
    moved.forEach((id, first) -> plain.names.put(first, id));
  }

  private String number(Random random) {
    return "a:%02d-%03d".formatted(random.nextInt(100), numbers++);
  }

  /** Returns the published table. */
  private Map<String, LastingId> checkEntities(TestCatalogue real, Map<Integer, LastingId> ids) {
    PlainCatalogue.State state = plain.states.getLast();
    PublishedEntities published = real.latest();
    Map<String, LastingId> table = new TreeMap<>();
    published.forEachRecord(HashSpan.ALL, (id, entity) -> table.put(id.toString(), entity));
    Map<String, LastingId> expected = new TreeMap<>();
    state
        .entityOf()
        .forEach(
            (record, id) ->
                expected.put(
                    state.name(record),
                    ids.computeIfAbsent(id, _ -> table.get(state.name(record)))));
    assertThat(table).isEqualTo(expected);
    assertThat(ids.values()).doesNotHaveDuplicates();
    ids.forEach(
        (number, id) -> {
          // The plain rules do not tell what several reverts leave of an id without members.
          if (goesFarBack
              && state.lastMembers().get(number).stream()
                  .noneMatch(state.entityOf()::containsKey)) {
            return;
          }
          Optional<LastingId> found = published.entity(id).map(PublishedEntities.Entity::id);
          Optional<LastingId> plainly = Optional.ofNullable(state.resolve(number)).map(ids::get);
          assertThat(found).as("where %s leads", id).isEqualTo(plainly);
        });
    state
        .entityOf()
        .values()
        .forEach(
            number ->
                assertThat(published.entity(ids.get(number)).orElseThrow().members())
                    .map(Object::toString)
                    .isEqualTo(state.members(number).stream().map(state::name).toList()));
    return table;
  }

  private void checkChurn(TestCatalogue real) {
    PlainCatalogue.State state = plain.states.getLast();
    Map<String, Integer> before = plain.states.get(plain.states.size() - 2).entityOf();
    assertThat(real.catalogue.latest().counts().churn())
        .isEqualTo(
            before.keySet().stream()
                .filter(record -> !before.get(record).equals(state.entityOf().get(record)))
                .count());
  }

  private static void checkChanges(TestCatalogue real, List<Map<String, LastingId>> tables) {
    for (int since = 1; since <= tables.size(); since++) {
      Map<String, LastingId> table = new TreeMap<>(tables.get(since - 1));
      for (RecordChange change : real.changes(since)) {
        assertThat(table.get(change.id().toString())).isEqualTo(change.before());
        table.compute(change.id().toString(), (_, _) -> change.after());
      }
      assertThat(table).as("publication %d with its changes", since).isEqualTo(tables.getLast());
    }
  }

  @Test
  void aRevertedIdFollowsARecordThatWasNewUnderAVacatedId() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load("a", List.of(TestCatalogue.row("a:1", 1, 0)));
    real.publish(100);
    real.rename("a", Map.of("a:1", "a:2"));
    real.load("a", List.of(TestCatalogue.row("a:1", 2, 0)));
    real.publish(100);
    LastingId reverted = real.latest().entityOf("a:1").orElseThrow();
    real.become(real.catalogue.revert(real.catalogue.lastNumber(), null, 0));
    assertThat(real.latest().entity(reverted)).isEmpty();
    real.publish(100);

    assertThat(real.latest().entity(reverted).map(PublishedEntities.Entity::id))
        .as("the successor")
        .isEqualTo(real.latest().entityOf("a:1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetiredIdKeepsItsSuccessorAfterGoingBackOverARenamingAndForward(boolean publishes) {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load("a", List.of(TestCatalogue.row("a:1", 1, 0), TestCatalogue.row("a:2", 1, 0)));
    real.publish(100);
    real.rename("a", Map.of("a:2", "a:3"));
    real.publish(100);
    real.load("a", List.of(TestCatalogue.row("a:3", 2, 0)));
    real.publish(100);
    LastingId retired = real.latest().entityOf("a:3").orElseThrow();
    real.revertTo(1);
    if (publishes) {
      real.publish(100);
    }
    real.revertTo(2);

    assertThat(real.latest().entity(retired).map(PublishedEntities.Entity::id))
        .isEqualTo(real.latest().entityOf("a:3"));
  }

  @Test
  void anIdThatARevertRetiresAgainFollowsASwapOnlyOnce() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load(
        "a", IntStream.range(1, 5).mapToObj(i -> TestCatalogue.row("a:" + i, i % 3, 0)).toList());
    real.publish(100);
    LastingId retired = real.latest().entityOf("a:2").orElseThrow();
    real.rename("a", Map.of("a:2", "a:3", "a:3", "a:2"));
    real.publish(100);
    real.load("a", List.of(TestCatalogue.row("a:3", 1, 0)));
    real.publish(100);
    real.revertTo(2);
    real.revertTo(3);

    assertThat(real.latest().entity(retired).map(PublishedEntities.Entity::id))
        .isEqualTo(real.latest().entityOf("a:1"));
  }

  @Test
  void aRevertFollowsARecordThatWasRenamedTwiceWhileUnpublished() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load("a", List.of(TestCatalogue.row("a:first", 99, 0)));
    real.publish(100);
    real.load(
        "a", IntStream.range(0, 20).mapToObj(i -> TestCatalogue.row("a:x" + i, i, 0)).toList());
    real.publish(100);
    real.revertTo(1);
    for (List<String> step : List.of(List.of("a:x", "a:y"), List.of("a:y", "a:z"))) {
      real.rename(
          "a",
          IntStream.range(0, 20)
              .boxed()
              .collect(Collectors.toMap(i -> step.getFirst() + i, i -> step.getLast() + i)));
    }
    real.publish(100);
    List<LastingId> retired =
        IntStream.range(0, 20)
            .mapToObj(i -> real.latest().entityOf("a:z" + i).orElseThrow())
            .toList();
    real.revertTo(2);

    assertThat(retired.stream().filter(id -> real.latest().entity(id).isPresent()))
        .as("successors")
        .hasSize(20);
  }

  @Test
  void aRevertOfARevertRetiresAnIdWithTheMembersThatItHadLast() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    real.load(
        "a",
        IntStream.range(1, 12)
            .mapToObj(i -> TestCatalogue.row("a:" + i, i < 4 ? 0 : 2 + i % 2, 0))
            .toList());
    real.publish(100);
    LastingId id = real.latest().entityOf("a:1").orElseThrow();
    real.load("a", List.of(TestCatalogue.row("a:1", 2, 0), TestCatalogue.row("a:2", 2, 0)));
    real.publish(100);
    real.load("a", List.of(TestCatalogue.row("a:3", 3, 0)));
    real.publish(100);
    assertThat(real.latest().entity(id).map(PublishedEntities.Entity::id))
        .isEqualTo(real.latest().entityOf("a:3"));

    real.revertTo(1);
    real.become(real.catalogue.revert(real.catalogue.lastNumber(), null, 0));

    assertThat(real.latest().entity(id).map(PublishedEntities.Entity::id))
        .isEqualTo(real.latest().entityOf("a:1"));
  }

  @Test
  void aWholeSourceUnderNewIdsIsEditedAndNoChurn() {
    TestCatalogue real = new TestCatalogue(scratch, 1 << 20);
    int size = 40_000;
    real.load(
        "a",
        IntStream.range(0, size).mapToObj(i -> TestCatalogue.row("a:" + i, i / 2, 0)).toList());
    real.publish(0);
    LastingId id = real.latest().entityOf("a:7").orElseThrow();
    assertThat(real.latest().renamedIds()).isEqualTo(RenamedIds.NONE);
    real.rename(
        "a",
        IntStream.range(0, size)
            .boxed()
            .collect(Collectors.toMap(i -> "a:" + i, i -> "a:" + (i + 1))));
    real.publish(0);
    assertThat(real.catalogue.latest().counts()).isEqualTo(new ChangeCounts(0, 0, size, 0));
    assertThat(real.latest().entity(id).orElseThrow().members())
        .map(Object::toString)
        .containsExactly("a:7", "a:8");
  }
}
