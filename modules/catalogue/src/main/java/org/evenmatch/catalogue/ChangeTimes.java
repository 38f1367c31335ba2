package org.evenmatch.catalogue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.OverlaidRows;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.TableLayout;
import org.jspecify.annotations.Nullable;

/**
 * For each lasting id, live or retired, the time of the last publication that changed its members
 * or their content. Times are in milliseconds since 1970, and outlive the publications.
 *
 * <p>A publication has no time until it is committed. So the ids that it changed are stored without
 * one, and a revert, which changes the same ids, shares that file. The next publication adds them
 * to the table, with their time.
 *
 * <p>The same tables have the time of the last {@link SourceMove} of each source and entity.
 *
 * @param floor the time of each id that has no row
 * @param table a time under each id's key
 * @param latest for each of the table's layers, a time that none of its rows passes
 * @param changed an empty value under each id whose time is {@code changedAt} instead
 * @param sourcesFrom for each source that came or went since the floor, the time from which it
 *     counts. A source's name can change other libraries' merged records, and must not do so before
 *     their times rise.
 */
public record ChangeTimes(
    long floor,
    LayeredTable table,
    List<Long> latest,
    SortedTable changed,
    long changedAt,
    Map<String, Long> sourcesFrom)
    implements FileList {
  private static final TableLayout LAYOUT =
      TableLayout.of(
          TableLayout.Keys.BYTES, TableLayout.Values.NUMBERS, TableLayout.Layering.REPLACE);

  private static final int READ_BYTES = 512 << 10;

  /**
   * In place of earlier times: every id gets the next publication's, which still notes its moves.
   */
  public static final ChangeTimes UNKNOWN = all(-1);

  /**
   * What a catalogue keeps of them for one publication.
   *
   * @param file a {@link CatalogueFile.Times}, or null if every id has the publication's time
   */
  public record Stored(@Nullable FileRef file, long time) {
    public ChangeTimes open(FileSource files) {
      if (file == null) {
        return all(time);
      }
      CatalogueFile.Times times = CatalogueFile.read(files, file, CatalogueFile.Times.class);
      ChangeTimes earlier = times.earlier().equals(UNKNOWN) ? all(time) : times.earlier();
      return earlier.with(earlier.table, times.changed(), time);
    }
  }

  /** One time for every id. */
  public static ChangeTimes all(long time) {
    return new ChangeTimes(
        time, LayeredTable.empty(LAYOUT), List.of(time), SortedTable.EMPTY, time, Map.of());
  }

  /** The same times, once a table has the {@link #changedRows} too. */
  public ChangeTimes in(LayeredTable all) {
    List<SortedTable> before = table.layers();
    List<Long> bounds =
        all.layers().stream()
            .map(before::indexOf)
            .map(at -> at < 0 ? changedAt : latest.get(at))
            .toList();
    return new ChangeTimes(floor, all, bounds, SortedTable.EMPTY, changedAt, sourcesFrom);
  }

  /** The keys to which a change gives its publication's time. */
  public static Stream<ByteSlice> keysOf(RecordChange change) {
    return Stream.concat(
        change.entities().map(LastingId::key), SourceMove.of(change).map(SourceMove::key));
  }

  /** The times of a span's keys: all from some time on, and perhaps earlier ones. */
  public RowCursor since(FileSource files, HashSpan span, long time) {
    List<SortedTable> recent =
        IntStream.range(0, latest.size())
            .dropWhile(at -> latest.get(at) < time)
            .mapToObj(table.layers()::get)
            .toList();
    return new OverlaidRows(
        changedRows(files, changedAt < time ? SortedTable.EMPTY : changed, changedAt, span),
        LayeredTable.empty(LAYOUT).under(recent).read(files, span));
  }

  /** Notes the sources in which the next publication differs from the one made at a time. */
  public ChangeTimes withSources(Set<String> before, long time, Set<String> next) {
    Map<String, Long> from = new TreeMap<>(sourcesFrom);
    before.stream()
        .filter(Predicate.not(next::contains))
        .forEach(gone -> from.putIfAbsent(gone, floor));
    next.stream()
        .filter(Predicate.not(before::contains))
        .forEach(came -> from.putIfAbsent(came, time + 1));
    return new ChangeTimes(floor, table, latest, changed, changedAt, from);
  }

  /** Only the files that may hold ids of a span. */
  public ChangeTimes within(HashSpan span) {
    return with(table.within(span), changed.within(span), changedAt);
  }

  private ChangeTimes with(LayeredTable rows, SortedTable ids, long time) {
    return new ChangeTimes(floor, rows, latest, ids, time, sourcesFrom);
  }

  /** The rows of some changed ids with their time. */
  public static RowCursor changedRows(FileSource files, SortedTable ids, long time, HashSpan span) {
    ByteSlice value = ByteSlice.ofNumber(time);
    return RowCursor.of(
        () -> ids.read(files, span, READ_BYTES).stream().map(id -> id.with(value)).iterator());
  }

  /** The time of one id. */
  public long of(FileSource files, ByteSlice id) {
    KeyedRow key = new KeyedRow(id, ByteSlice.EMPTY);
    RowCursor latest = changed.read(files, new HashSpan(key.hash(), key.hash()), READ_BYTES);
    latest.skipTo(key);
    return latest.isAt(key)
        ? changedAt
        : table.find(files, id).findFirst().map(ByteSlice::number).orElse(floor);
  }

  /** Gives the times of a span's ids, which must be asked in the order of their keys. */
  public ToLongFunction<KeyedRow> inOrder(FileSource files, HashSpan span) {
    return inOrder(files, span, all -> all.read(files, span));
  }

  /** The same for the ids that a reader of the table gives. */
  public ToLongFunction<KeyedRow> inOrder(
      FileSource files, HashSpan span, Function<LayeredTable, RowCursor> reader) {
    RowCursor rows =
        new OverlaidRows(changedRows(files, changed, changedAt, span), reader.apply(table));
    return id -> {
      rows.skipTo(id);
      KeyedRow row = rows.takeAt(id);
      return row == null ? floor : row.value().number();
    };
  }
}
