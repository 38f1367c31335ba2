package org.evenmatch.catalogue.table;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/**
 * A large table under small ones that hold what has changed since it was written. A key's rows are
 * those of the last layer that has the key.
 */
public record LayeredTable(SortedTable base, List<SortedTable> overlays) {
  public static final LayeredTable EMPTY = new LayeredTable(SortedTable.EMPTY, List.of());

  private static final int READ_BYTES = 512 << 10;

  public LayeredTable under(List<SortedTable> more) {
    return new LayeredTable(base, Stream.concat(overlays.stream(), more.stream()).toList());
  }

  /** Only the files that may hold rows of a span. */
  public LayeredTable within(HashSpan span) {
    return new LayeredTable(
        base.within(span), overlays.stream().map(each -> each.within(span)).toList());
  }

  public List<FileRef> files() {
    return Stream.concat(Stream.of(base), overlays.stream())
        .flatMap(each -> each.files().stream())
        .toList();
  }

  public long overlayRows() {
    return overlays.stream().mapToLong(SortedTable::rows).sum();
  }

  public RowCursor read(FileSource files, HashSpan span) {
    return new OverlaidRows(readOverlays(files, span), readBase(files, span)).withoutTombstones();
  }

  public RowCursor readBase(FileSource files, HashSpan span) {
    return base.read(files, span, READ_BYTES);
  }

  /** The overlays as one layer, with its tombstones. */
  public RowCursor readOverlays(FileSource files, HashSpan span) {
    return overlays.stream()
        .map(each -> each.read(files, span, READ_BYTES))
        .reduce((lower, upper) -> new OverlaidRows(upper, lower))
        .orElseGet(() -> SortedTable.EMPTY.read(files, span, READ_BYTES));
  }

  /** The values of one key, in order. They are read as the stream is. */
  public Stream<ByteSlice> find(FileSource files, ByteSlice key) {
    long hash = key.hash();
    return read(files, new HashSpan(hash, hash)).stream()
        .filter(row -> row.key().equals(key))
        .map(KeyedRow::value);
  }
}
