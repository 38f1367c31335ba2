package org.evenmatch.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowSorterTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(longs = {8 << 10, 256 << 10, 64 << 20})
  void sortsRowsOfEveryKindInAnyMemory(long memory) {
    List<KeyedRow> rows = Stream.generate(this::anyRow).limit(20_000).toList();

    try (RowSorter sorter = new RowSorter(context(memory))) {
      rows.forEach(sorter::add);
      List<KeyedRow> sorted = sorter.sorted().stream().toList();

      Comparator<KeyedRow> whole =
          Comparator.<KeyedRow>naturalOrder().thenComparing(KeyedRow::cancels);
      assertThat(sorted).isSorted();
      assertThat(sorted.stream().sorted(whole).toList())
          .isEqualTo(rows.stream().sorted(whole).toList());
    }
  }

  @Test
  void aMergeGivesTheEarlierCursorsEqualRowsFirst() {
    List<List<KeyedRow>> runs = new ArrayList<>();
    for (int run = 0; run < 9; run++) {
      ByteSlice name = ByteSlice.ofNumber(run);
      runs.add(
          random
              .longs(run % 4 * 30L, 0, 50)
              .sorted()
              .mapToObj(key -> KeyedRow.ofNumber(key, name))
              .toList());
    }

    RowCursor merged =
        new MergedRows(runs.stream().map(RowCursor::of).toList(), KeyedRow::compareKeys);

    assertThat(merged.stream().toList())
        .isEqualTo(runs.stream().flatMap(List::stream).sorted().toList());
    assertThat(new MergedRows(List.of(), KeyedRow::compareKeys).take()).isNull();
  }

  /** Some keys have thousands of rows, and small numbers share their upper bits. */
  private KeyedRow anyRow() {
    int key = random.nextInt(random.nextBoolean() ? 3 : 5_000);
    ByteSlice value = ByteSlice.of("é".repeat(random.nextInt(3) * 40) + random.nextInt(999));
    KeyedRow row =
        random.nextInt(4) == 0
            ? KeyedRow.ofNumber(key, value)
            : new KeyedRow(ByteSlice.of("id" + key), value);
    return switch (random.nextInt(8)) {
      case 0 -> row.cancelling();
      case 1 -> row.with(ByteSlice.EMPTY);
      default -> row;
    };
  }

  private static TaskContext context(long memory) {
    return (TaskContext)
        Proxy.newProxyInstance(
            TaskContext.class.getClassLoader(),
            new Class<?>[] {TaskContext.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "memory" -> memory;
                  case "scratch" -> new HeapScratch((Integer) arguments[0]);
                  case "progress" -> null;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private record HeapScratch(List<ByteWriter> partitions) implements TaskContext.Scratch {
    HeapScratch(int count) {
      this(Stream.generate(ByteWriter::new).limit(count).toList());
    }

    @Override
    public void write(int partition, byte[] record, int offset, int length) {
      partitions.get(partition).write(record, offset, length);
    }

    @Override
    public void read(int partition, Consumer<ByteReader> chunks) {
      chunks.accept(new ByteReader(partitions.get(partition).toArray()));
    }

    @Override
    public void close() {}
  }
}
