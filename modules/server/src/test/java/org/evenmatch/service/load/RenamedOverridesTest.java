package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.batch.ChangeOverrides;
import org.evenmatch.metadata.batch.ListOverrides;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Decisions under the renamings and undos of several sources. The model's decisions name books, and
 * never change. Its undo inverts no table, but gives each book the id that it had.
 */
class RenamedOverridesTest extends DatasetsFixture {
  private static final List<String> SOURCES = List.of("s", "t");
  private static final int IDS = 5;
  private static final String UNDONE = " (undone)";

  private static final class Book {
    private String id;

    Book(String id) {
      this.id = id;
    }
  }

  private record Decided(List<Book> left, List<Book> right) {
    Set<Set<String>> sides() {
      return Stream.of(left, right)
          .map(side -> side.stream().map(book -> book.id).collect(Collectors.toSet()))
          .collect(Collectors.toSet());
    }
  }

  /** A source before its latest batch, and the ids that this batch freed by renaming. */
  private record Before(Map<Book, String> ids, Set<Book> live, Set<String> freed) {}

  private final List<Book> books = new ArrayList<>();
  private final Set<Book> live = new HashSet<>();
  private final List<Decided> decided = new ArrayList<>();
  private final Map<String, Before> undoable = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("overrides.seeds", 12));
  }

  @Test
  void anUndoLeavesARestingDecisionThoughAnotherSourceWasRenamedSince() throws IOException {
    dump("s", Map.of(), List.of("s:1", "s:2"));
    dump("t", Map.of(), List.of("t:9"));
    decide(List.of("s:2"), List.of("t:9"));
    dump("s", Map.of(), List.of("s:1"));
    dump("s", Map.of("s:1", "s:2"), List.of("s:2"));
    dump("t", Map.of("t:9", "t:10"), List.of("t:10"));

    undo("s");

    assertThat(stored()).containsExactly(Set.of(Set.of("s:2"), Set.of("t:10")));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachDecisionNamesTheBooksThatItWasMadeOn(int seed) throws IOException {
    Random random = new Random(seed * 7919L);
    for (int step = 0; step < 80; step++) {
      String source = SOURCES.get(random.nextInt(SOURCES.size()));
      int dice = random.nextInt(4);
      List<String> ids =
          shuffled(books.stream().filter(live::contains).map(book -> book.id), random);
      if (dice == 0 && ids.size() > 2) {
        decide(ids.subList(0, 1), ids.subList(1, 2 + random.nextInt(2)));
      } else if (dice == 1 && undoable.containsKey(source)) {
        undo(source);
      } else {
        randomDump(source, random);
      }
      if (step == 40) {
        cluster.setLeader("c");
      }
      if (!books.isEmpty()) {
        assertThat(stored())
            .as("after step %d", step)
            .containsExactlyInAnyOrderElementsOf(
                decided.stream().map(Decided::sides).distinct().toList());
      }
    }
  }

  /** Renames some records, withdraws some, and brings some. It always differs from the last. */
  private void randomDump(String source, Random random) throws IOException {
    List<String> own = shuffled(of(source).filter(live::contains).map(book -> book.id), random);
    List<String> moving = own.subList(0, Math.min(own.size(), random.nextInt(3)));
    List<String> staying = own.subList(moving.size(), own.size());
    List<String> free =
        shuffled(
            IntStream.range(0, IDS)
                .mapToObj(i -> source + ":" + i)
                .filter(id -> !staying.contains(id)),
            random);
    Map<String, String> table = new TreeMap<>();
    moving.forEach(id -> table.put(id, free.removeLast()));
    table.entrySet().removeIf(row -> row.getKey().equals(row.getValue()));
    List<String> rows = new ArrayList<>();
    own.stream()
        .filter(_ -> random.nextInt(5) > 0)
        .forEach(id -> rows.add(table.getOrDefault(id, id)));
    free.stream().filter(_ -> rows.isEmpty() || random.nextInt(3) == 0).forEach(rows::add);
    if (!rows.isEmpty()) {
      dump(source, table, rows);
    }
  }

  private void dump(String source, Map<String, String> table, List<String> rows)
      throws IOException {
    Set<String> freed = new HashSet<>(table.keySet());
    freed.removeAll(table.values());
    Map<String, String> next = new HashMap<>(table);
    freed.forEach(id -> next.put(id + UNDONE, id));
    Before before =
        new Before(
            of(source).collect(Collectors.toMap(book -> book, book -> book.id)),
            of(source).filter(live::contains).collect(Collectors.toSet()),
            freed);

    of(source).forEach(book -> book.id = next.getOrDefault(book.id, book.id));
    if (decided.stream().anyMatch(RenamedOverridesTest::hasOneIdOnBothSides)) {
      before.ids.forEach((book, id) -> book.id = id);
      return;
    }

    String key = "k" + keys++;
    // No two tables have the same bytes, as the second would be taken for a repeat.
    String pairs =
        table.entrySet().stream()
            .map(row -> bare(row.getKey()) + "," + bare(row.getValue()) + "\n")
            .collect(
                Collectors.joining("", "old_id,new_id\n", "old%s,new%s\n".formatted(key, key)));
    String records =
        rows.stream().map(id -> bare(id) + "," + key + "\n").collect(Collectors.joining());
    datasets.load(
        "d",
        caller(key),
        ReadOptions.DEFAULT.withSource(source),
        new Replacement(100, true, true, false, false),
        true,
        List.of(file("t.csv", pairs), file("a.csv", "id,v\n" + records)).iterator(),
        null);

    of(source).filter(book -> !rows.contains(book.id)).forEach(live::remove);
    for (String id : rows) {
      if (live.stream().noneMatch(book -> book.id.equals(id))) {
        books.add(new Book(id));
        live.add(books.getLast());
      }
    }
    undoable.put(source, before);
  }

  private void undo(String source) {
    Before before = undoable.remove(source);
    for (Book book : of(source).toList()) {
      live.remove(book);
      book.id =
          before.ids.getOrDefault(
              book, before.freed.contains(book.id) ? book.id + UNDONE : book.id);
    }
    live.addAll(before.live);
    datasets.undo("d", source, caller("k" + keys++));
  }

  private void decide(List<String> left, List<String> right) {
    Decision.Note note = Decision.Note.of(Decision.Kind.SPLIT, 0, null, null);
    Decision split =
        Decision.split(left, Stream.concat(left.stream(), right.stream()).toList(), note);
    cluster.submit(new ChangeOverrides("d", "k" + keys++, 0, split, List.of(), null)).orThrow();

    Decided made = new Decided(liveBooks(left), liveBooks(right));
    decided.removeIf(older -> older.sides().equals(made.sides()));
    decided.add(made);
  }

  private static boolean hasOneIdOnBothSides(Decided each) {
    return each.left.stream()
        .anyMatch(one -> each.right.stream().anyMatch(other -> one.id.equals(other.id)));
  }

  private List<Book> liveBooks(List<String> ids) {
    return live.stream().filter(book -> ids.contains(book.id)).toList();
  }

  private Stream<Book> of(String source) {
    return books.stream().filter(book -> book.id.startsWith(source + ":"));
  }

  private List<Set<Set<String>>> stored() {
    return Stream.of(cluster.query(new ListOverrides("d", null, null)))
        .map(each -> Set.of(Set.copyOf(each.left()), Set.copyOf(each.right())))
        .toList();
  }

  private static List<String> shuffled(Stream<String> ids, Random random) {
    List<String> list = new ArrayList<>(ids.toList());
    Collections.shuffle(list, random);
    return list;
  }

  private static String bare(String id) {
    return id.substring(id.indexOf(':') + 1);
  }
}
