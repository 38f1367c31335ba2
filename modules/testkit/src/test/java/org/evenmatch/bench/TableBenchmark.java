package org.evenmatch.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.runtime.LocalFiles;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.table.TableLayout;
import org.evenmatch.table.TablePack;

/** Prints the sizes of tables, and the times of their writes and look-ups in one thread. */
public final class TableBenchmark {
  private static final int RECORDS = 4_000_000;
  private static final int UPDATES = 10_000;
  private static final int ROWS_AN_UPDATE = 5;
  private static final int LOOK_UPS = 20_000;
  private static final int REPEATS = 5;
  private static final long MEMORY = 256 << 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final FileSource files;
  private final FileSink sink;

  /** Keeps every shared range. */
  private final class Cached implements FileSource {
    private record Range(String file, int offset, int length) {}

    private final Map<Range, byte[]> ranges = new HashMap<>();

    @Override
    public byte[] read(FileRef file, int offset, int length) {
      return files.read(file, offset, length);
    }

    @Override
    public byte[] readShared(FileRef file, int offset, int length) {
      return ranges.computeIfAbsent(
          new Range(file.name(), offset, length), _ -> read(file, offset, length));
    }
  }

  private TableBenchmark(FileSource files, FileSink sink) {
    this.files = files;
    this.sink = sink;
  }

  public static void main(String[] arguments) throws IOException {
    Path folder = Files.createTempDirectory("tables");
    LocalFiles files = new LocalFiles(folder);
    try (LocalFiles.Owner sink = files.newOwner()) {
      TableBenchmark benchmark = new TableBenchmark(files, sink);
      benchmark.records();
      benchmark.postings();
    }
  }

  /** Like a publication's table of records. */
  private static KeyedRow record(int number, int issue) {
    ByteWriter value = new ByteWriter(8);
    LongStream.of(issue, number * 7L % RECORDS, 0, 0).forEach(value::writeVar);
    return new KeyedRow(
        ByteSlice.of("lib" + number % 400 + ":ocm" + (10_000_000 + number)), ByteSlice.of(value));
  }

  private void records() {
    List<KeyedRow> rows = IntStream.range(0, RECORDS).mapToObj(n -> record(n, 1)).sorted().toList();
    for (int pageBytes : List.of(16 << 10, 4 << 10, 2 << 10)) {
      TableLayout layout = TableLayout.PLAIN.withPageBytes(pageBytes);
      LayeredTable table = LayeredTable.of(write(layout, RowCursor.of(rows)));
      System.out.printf(
          "pages of %d: %.1f bytes a row; scan %.0f ns a row; %s%n",
          pageBytes,
          (double) FileRefs.bytesIn(table) / RECORDS,
          nanos(1, _ -> table.read(files, HashSpan.ALL).forEach(_ -> {})) / RECORDS,
          lookUps(table));
      if (layout.equals(TableLayout.PLAIN)) {
        update(table);
      }
    }
  }

  private void update(LayeredTable base) {
    LayeredTable table = base;
    IntSummaryStatistics layers = new IntSummaryStatistics();
    long written = 0;
    long start = System.nanoTime();
    for (int update = 0; update < UPDATES; update++) {
      int issue = update + 2;
      List<KeyedRow> rows =
          random.ints(ROWS_AN_UPDATE, 0, RECORDS).mapToObj(n -> record(n, issue)).sorted().toList();
      TablePack pack = new TablePack(files, sink, MEMORY);
      Supplier<LayeredTable> next = pack.update(table, rows, Long.MAX_VALUE);
      pack.save();
      table = next.get();
      written += table.overlays().getLast().rows();
      layers.accept(table.overlays().size());
    }
    System.out.printf(
        "  %d updates: %.2f ms each, %d rows written, %.1f layers on average and %d at most%n",
        UPDATES,
        (System.nanoTime() - start) / 1e6 / UPDATES,
        written,
        layers.getAverage(),
        layers.getMax());
    List<SortedTable> bare =
        table.overlays().stream()
            .map(layer -> write(TableLayout.PLAIN, layer.read(files, HashSpan.ALL, 1 << 20)))
            .toList();
    System.out.printf("  under %d layers: %s%n", bare.size(), lookUps(table));
    System.out.printf("  without their filters: %s%n", lookUps(base.under(bare)));
  }

  private String lookUps(LayeredTable table) {
    List<ByteSlice> keys =
        random.ints(LOOK_UPS, 0, RECORDS).mapToObj(n -> record(n, 1).key()).toList();
    FileSource cached = new Cached();
    return "look-up %.1f us, cached %.1f us"
        .formatted(
            nanos(
                    LOOK_UPS,
                    at ->
                        Objects.requireNonNull(
                            table.find(files, keys.get(at)).findFirst().orElse(null)))
                / 1e3,
            nanos(
                    LOOK_UPS,
                    at ->
                        Objects.requireNonNull(
                            table.find(cached, keys.get(at)).findFirst().orElse(null)))
                / 1e3);
  }

  /** Like a job's table of keys, with five keys a record. */
  private void postings() {
    long[] keys = random.longs(RECORDS).map(KeyedRow::shorten).sorted().distinct().toArray();
    TableLayout layout =
        TableLayout.of(
            TableLayout.Keys.HASHES, TableLayout.Values.NUMBERS, TableLayout.Layering.ADD);
    long start = System.nanoTime();
    SortedTableWriter writer = new SortedTableWriter(files, sink, MEMORY, layout);
    LongStream.of(keys).forEach(key -> writer.add(key, random.nextInt(RECORDS / 5)));
    LayeredTable table = LayeredTable.of(writer.table());
    System.out.printf(
        "hashes to numbers: %.1f bytes a row; write %.0f ns a row%n",
        (double) FileRefs.bytesIn(table) / keys.length,
        (double) (System.nanoTime() - start) / keys.length);
    for (int batch : List.of(1, 1_000, 100_000)) {
      IntConsumer probe =
          _ -> {
            long[] some =
                random
                    .ints(0, keys.length)
                    .distinct()
                    .limit(batch)
                    .mapToLong(at -> keys[at])
                    .toArray();
            Arrays.sort(some);
            if (table.probe(files, some).stream().count() != batch) {
              throw new IllegalStateException("a key was not found");
            }
          };
      System.out.printf(
          "  %d at once: %.2f us a key%n",
          batch, nanos(Math.ceilDiv(LOOK_UPS, batch), probe) / batch / 1e3);
    }
  }

  private SortedTable write(TableLayout layout, RowCursor rows) {
    SortedTableWriter writer = new SortedTableWriter(files, sink, MEMORY, layout);
    rows.forEach(writer::add);
    return writer.table();
  }

  /** The median of some repeats, for one of so many calls. */
  private static double nanos(int calls, IntConsumer call) {
    double[] times = new double[REPEATS];
    for (int repeat = 0; repeat < REPEATS; repeat++) {
      long start = System.nanoTime();
      IntStream.range(0, calls).forEach(call);
      times[repeat] = (double) (System.nanoTime() - start) / calls;
    }
    Arrays.sort(times);
    return times[REPEATS / 2];
  }
}
