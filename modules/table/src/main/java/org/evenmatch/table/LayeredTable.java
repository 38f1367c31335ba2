package org.evenmatch.table;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.jspecify.annotations.Nullable;

/**
 * A large table under smaller ones that hold what has changed since it was written, in the way that
 * its {@link TableLayout.Layering} says. A {@link LayerMerge} keeps them few. A read that fails
 * throws, and never gives fewer rows.
 *
 * @param overlays oldest first
 */
public record LayeredTable(SortedTable base, List<SortedTable> overlays) implements FileList {
  public static final LayeredTable EMPTY = of(SortedTable.EMPTY);

  private static final int READ_BYTES = 512 << 10;

  public static LayeredTable of(SortedTable base) {
    return new LayeredTable(base, List.of());
  }

  public static LayeredTable empty(TableLayout format) {
    return of(new SortedTable(List.of(), format.forBase()));
  }

  /** That of the base, which new layers follow. */
  public TableLayout format() {
    return base.format();
  }

  /** The base, and then the overlays. */
  public List<SortedTable> layers() {
    return Stream.concat(Stream.of(base), overlays.stream()).toList();
  }

  public LayeredTable under(List<SortedTable> more) {
    return new LayeredTable(base, Stream.concat(overlays.stream(), more.stream()).toList());
  }

  /** Only the pieces that may hold rows of a span. */
  public LayeredTable within(HashSpan span) {
    return new LayeredTable(
        base.within(span), overlays.stream().map(each -> each.within(span)).toList());
  }

  public long overlayRows() {
    return overlays.stream().mapToLong(SortedTable::rows).sum();
  }

  /** Those of all layers, whether they still count or not. */
  public long storedRows() {
    return base.rows() + overlayRows();
  }

  public RowCursor read(FileSource files, HashSpan span) {
    return read(files, WantedKeys.of(span));
  }

  /**
   * The rows that have one of these sorted hashes or numbers. No page is read twice, and a layer
   * only where its filter may have the key.
   */
  public RowCursor probe(FileSource files, long[] hashes) {
    FileWork.Runner holders = files.holders();
    if (holders != null) {
      return probe(files, holders, hashes);
    }
    WantedKeys keys = WantedKeys.of(hashes);
    int readBytes = 2 * READ_BYTES / Math.max(2, overlays.size());
    // The base is the largest by far.
    return live(
        layer -> layer.probe(files, keys, layer.format().layer() ? readBytes : 2 * READ_BYTES));
  }

  /** The same, with the pages of all but small pieces read on the nodes that hold them. */
  public RowCursor probe(FileSource files, FileWork.Runner holders, long[] hashes) {
    return probeAll(files, holders, List.of(new Lookup(this, hashes))).getFirst();
  }

  /** Some sorted hashes or numbers, to be looked up in a table. */
  public record Lookup(LayeredTable table, long[] hashes) {}

  /** Probes several tables, whose holders are asked together. */
  public static List<RowCursor> probeAll(FileSource files, List<Lookup> lookups) {
    FileWork.Runner holders = files.holders();
    return holders != null
        ? probeAll(files, holders, lookups)
        : lookups.stream().map(each -> each.table.probe(files, each.hashes)).toList();
  }

  private static List<RowCursor> probeAll(
      FileSource files, FileWork.Runner holders, List<Lookup> lookups) {
    HolderProbes probes = new HolderProbes(files, holders);
    List<Function<SortedTable, RowCursor>> readers =
        lookups.stream()
            .map(each -> probes.add(each.table.layers(), WantedKeys.of(each.hashes)))
            .toList();
    probes.send();
    return IntStream.range(0, lookups.size())
        .mapToObj(at -> lookups.get(at).table.live(readers.get(at)))
        .toList();
  }

  /** The values of one key, in order. They are read as the stream is. */
  public Stream<ByteSlice> find(FileSource files, ByteSlice key) {
    return find(files, new KeyedRow(key, ByteSlice.EMPTY));
  }

  /** The same for a number or a {@link KeyedRow#shorten shortened} hash. */
  public Stream<ByteSlice> find(FileSource files, long key) {
    return find(files, KeyedRow.ofNumber(key, ByteSlice.EMPTY));
  }

  private Stream<ByteSlice> find(FileSource files, KeyedRow key) {
    WantedKeys wanted = WantedKeys.of(new long[] {key.hash()});
    RowCursor rows =
        format().layering() == TableLayout.Layering.ADD
            ? read(files, wanted)
            : lastWith(files, key, wanted).withoutTombstones();
    return rows.stream().filter(row -> row.key().equals(key.key())).map(KeyedRow::value);
  }

  /** The layers under the one that has the key are not waited for, and may fail. */
  private RowCursor lastWith(FileSource files, KeyedRow key, WantedKeys wanted) {
    OverlappedReads reads = new OverlappedReads(files);
    List<Supplier<RowCursor>> searches = new ArrayList<>();
    for (SortedTable layer : layers().reversed()) {
      searches.add(
          () -> {
            RowCursor rows = layer.read(reads, wanted, READ_BYTES);
            rows.skipTo(key);
            return rows;
          });
    }
    RowCursor found = reads.first(searches, rows -> rows.isAt(key));
    return found != null ? found : RowCursor.of(List.of());
  }

  private RowCursor read(FileSource files, WantedKeys keys) {
    return live(reader(files, keys, layers()));
  }

  private RowCursor live(Function<SortedTable, RowCursor> reader) {
    return settled(format(), combine(format(), RowCursor.of(List.of()), layers(), reader));
  }

  /** Reads layers side by side, in a bounded memory. */
  static Function<SortedTable, RowCursor> reader(
      FileSource files, WantedKeys keys, List<SortedTable> layers) {
    int readBytes = 2 * READ_BYTES / Math.max(2, layers.size());
    return layer -> layer.read(files, keys, readBytes);
  }

  /** Rows over some layers, as one layer. A row of a large old layer passes few comparisons. */
  static RowCursor combine(
      TableLayout format,
      RowCursor top,
      List<SortedTable> layers,
      Function<SortedTable, RowCursor> reader) {
    RowCursor rows = top;
    for (SortedTable layer : layers.reversed()) {
      RowCursor lower = reader.apply(layer);
      if (rows.peek() == null) {
        rows = lower;
      } else if (format.layering() == TableLayout.Layering.ADD) {
        rows = new SummedRows(rows, lower);
      } else {
        rows = new OverlaidRows(rows, lower);
      }
    }
    return rows;
  }

  /** Rows that have nothing under them, and so nothing to hide or cancel. */
  static RowCursor settled(TableLayout format, RowCursor rows) {
    if (format.layering() == TableLayout.Layering.REPLACE) {
      return rows.withoutTombstones();
    }
    return new RowCursor() {
      @Override
      protected @Nullable KeyedRow fetch() {
        KeyedRow row = rows.take();
        if (row != null && row.cancels()) {
          throw new Failure(Failure.Kind.INTERNAL, "a table cancels a row that it does not have");
        }
        return row;
      }
    };
  }
}
