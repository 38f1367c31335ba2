package org.evenmatch.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.table.TableLayout.Keys;
import org.evenmatch.table.TableLayout.Layering;
import org.evenmatch.table.TableLayout.Values;
import org.evenmatch.task.Flow;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares random histories of each kind of table with a list of rows. */
class LayeredTableTest {
  private static final int KEYS = 4_000;
  private static final long LARGE_ROWS = 300;

  private final MemoryFiles files = new MemoryFiles();

  /** Sends the work and its answer as a node does. */
  private final FileWork.Runner holders =
      new FileWork.Runner() {
        @Override
        public <A extends Packed> A run(FileWork<A> work) {
          FileWork<?> sent = Wire.decode(Wire.encode(work), FileWork.class);
          return Wire.decode(Wire.encode(sent.run(files)), work.answerType());
        }
      };

  static Stream<Arguments> kinds() {
    List<Arguments> all = new ArrayList<>();
    for (Keys keys : Keys.values()) {
      for (Values values : Values.values()) {
        for (Layering layering : Layering.values()) {
          all.add(Arguments.of(TableLayout.of(keys, values, layering), all.size()));
        }
      }
    }
    return all.stream();
  }

  @ParameterizedTest
  @MethodSource("kinds")
  void readsAgreeWithAListThroughUpdatesAndMergesInTheBackground(TableLayout kind, int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TableLayout format = kind.withPageBytes(random.nextBoolean() ? 24 : 700);
    long memory = random.nextBoolean() ? 8 * 3_000 : 8 * 60_000;
    List<KeyedRow> model = new ArrayList<>();
    LayeredTable table = LayeredTable.empty(format);
    Optional<LayerMerge> running = Optional.empty();
    int merges = 0;
    for (int round = 0; round < 80; round++) {
      int count = round == 0 ? 6_000 : 1 + random.nextInt(random.nextBoolean() ? 4 : 300);
      TablePack pack = new TablePack(files, files, memory);
      Supplier<LayeredTable> next =
          pack.update(table, change(model, format, count, random), LARGE_ROWS);
      pack.save();
      table = Wire.decode(Wire.compress(next.get()), LayeredTable.class);
      if (running.isEmpty()) {
        running = LayerMerge.ofLarge(table, LARGE_ROWS);
      } else if (random.nextInt(3) == 0) {
        assertThat(running.get().appliesTo(table)).isTrue();
        table = running.get().applyTo(table, merged(running.get()));
        assertThat(running.get().appliesTo(table)).isFalse();
        running = Optional.empty();
        merges++;
      }
      check(table, model, random);
    }
    assertThat(merges).isGreaterThan(2);
  }

  @Test
  void aKeyWithManyValuesComesInSeveralAnswers() {
    TableLayout format = TableLayout.of(Keys.NUMBERS, Values.NUMBERS, Layering.ADD);
    SortedTableWriter writer = new SortedTableWriter(files, files, 4 << 20, format);
    LongStream.range(0, 600_000).forEach(row -> writer.add(row / 200_000, 1_000 * row));
    LayeredTable table = LayeredTable.of(writer.table());

    assertThat(
            table.probe(files, holders, new long[] {0, 2}).stream()
                .mapToLong(row -> row.value().number() / 1_000)
                .toArray())
        .isEqualTo(LongStream.range(0, 600_000).filter(row -> row / 200_000 != 1).toArray());
  }

  @Test
  void cancellingAnAbsentRowFailsTheRead() {
    TableLayout format = TableLayout.of(Keys.NUMBERS, Values.NUMBERS, Layering.ADD);
    SortedTableWriter layer = new SortedTableWriter(files, files, 1 << 20, format.forLayer());
    layer.add(KeyedRow.ofNumber(1, ByteSlice.ofNumber(2)).cancelling());
    LayeredTable table = LayeredTable.empty(format).under(List.of(layer.table()));

    assertThatThrownBy(() -> table.find(files, 1).toList()).isInstanceOf(Failure.class);
  }

  private SortedTable merged(LayerMerge merge) {
    Flow flow =
        context -> {
          String worker = context.workers().getFirst().id();
          List<Task<SortedTable>> tasks =
              merge.tasks(3).stream()
                  .map(work -> new Task<>(work, List.of(), worker, 0, 0))
                  .toList();
          List<SortedTable> parts =
              context.submit("merge", SortedTable.class, tasks).await().stream()
                  .map(Stage.Accepted::summary)
                  .toList();
          SortedTable table = SortedTable.concat(parts, merge.format());
          return new Flow.Commit(table, table.files());
        };
    return (SortedTable) new LocalFlows(2, files).run(flow).commit().result();
  }

  private void check(LayeredTable table, List<KeyedRow> model, SplittableRandom random) {
    TableLayout format = table.format();
    HashSpan span = random.nextBoolean() ? HashSpan.ALL : HashSpan.part(random.nextInt(3), 3);
    assertThat(table.within(span).read(files, span).stream().toList())
        .isEqualTo(model.stream().filter(row -> span.holds(row.hash())).toList());

    long[] probes =
        LongStream.generate(() -> key(format, random).hash())
            .limit(random.nextInt(random.nextBoolean() ? 5 : 2_000))
            .sorted()
            .toArray();
    List<KeyedRow> expected =
        model.stream().filter(row -> Arrays.binarySearch(probes, row.hash()) >= 0).toList();
    assertThat(table.probe(files, probes).stream().toList()).isEqualTo(expected);
    assertThat(table.probe(files, holders, probes).stream().toList()).isEqualTo(expected);

    for (int asked = 0; asked < 10; asked++) {
      KeyedRow key = key(format, random);
      Stream<ByteSlice> found =
          format.keys() == Keys.BYTES
              ? table.find(files, key.key())
              : table.find(files, key.hash());
      assertThat(found.toList())
          .isEqualTo(
              model.stream()
                  .filter(row -> row.compareKeys(key) == 0)
                  .map(KeyedRow::value)
                  .toList());
    }
  }

  /** Changes the model, and gives the sorted rows that do the same. */
  private static List<KeyedRow> change(
      List<KeyedRow> model, TableLayout format, int count, SplittableRandom random) {
    List<KeyedRow> rows = new ArrayList<>();
    Set<KeyedRow> replaced = new HashSet<>();
    for (int change = 0; change < count; change++) {
      KeyedRow key = key(format, random);
      if (format.layering() == Layering.REPLACE) {
        if (replaced.add(key)) {
          int values = random.nextInt(20) == 0 ? 40 : random.nextInt(3);
          rows.addAll(values == 0 ? List.of(key) : withValues(key, format, values, random));
        }
      } else if (!model.isEmpty() && random.nextInt(3) == 0) {
        rows.add(model.remove(random.nextInt(model.size())).cancelling());
      } else {
        rows.addAll(withValues(key, format, 1, random));
        model.add(rows.getLast());
      }
    }
    if (format.layering() == Layering.REPLACE) {
      model.removeIf(row -> replaced.contains(row.with(ByteSlice.EMPTY)));
      rows.stream().filter(row -> !row.isTombstone()).forEach(model::add);
    }
    Collections.sort(model);
    Collections.sort(rows);
    return rows;
  }

  /** One key is far busier than the others, and numbers lie unevenly up to both ends. */
  private static KeyedRow key(TableLayout format, SplittableRandom random) {
    long number = random.nextInt(8) == 0 ? 77 : random.nextInt(KEYS);
    ByteSlice text = ByteSlice.of("key " + number);
    return switch (format.keys()) {
      case BYTES -> new KeyedRow(text, ByteSlice.EMPTY);
      case HASHES -> KeyedRow.ofHash(text.hash(), ByteSlice.EMPTY);
      case NUMBERS ->
          KeyedRow.ofNumber(
              number < 20 ? Long.MAX_VALUE - 10 + number : number * number * number,
              ByteSlice.EMPTY);
    };
  }

  private static List<KeyedRow> withValues(
      KeyedRow key, TableLayout format, int count, SplittableRandom random) {
    return LongStream.generate(() -> random.nextLong(random.nextBoolean() ? 3 : 1L << 61))
        .limit(count)
        .mapToObj(
            n -> format.values() == Values.NUMBERS ? ByteSlice.ofNumber(n) : ByteSlice.of("v" + n))
        .map(key::with)
        .toList();
  }
}
