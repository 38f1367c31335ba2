package org.evenmatch.catalogue.table;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.Stage;

/**
 * Stored rows in order. A key's rows may go on over pages and files.
 *
 * <p>A file is a run of pages and then an index. A page is a Zstandard frame of sized keys and
 * values, in which an empty key repeats the one before. The index has, for each page, the first and
 * last hash and the offset of the page's end.
 */
public record SortedTable(List<Piece> pieces) {
  public static final SortedTable EMPTY = new SortedTable(List.of());

  static final int INDEX_ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** What a file holds. */
  public record Outline(HashSpan hashes, long rows, int indexOffset) {}

  public record Piece(FileRef file, Outline outline) {}

  /** Joins the files that a stage's tasks saved through a {@link SortedTableWriter} each. */
  public static <S> SortedTable of(Stage<S> stage, Function<S, List<Outline>> outlines) {
    List<Piece> pieces = new ArrayList<>();
    for (Stage.Accepted<S> task : stage.await()) {
      Iterator<FileRef> files = task.files().iterator();
      outlines.apply(task.summary()).forEach(each -> pieces.add(new Piece(files.next(), each)));
    }
    return new SortedTable(pieces);
  }

  public long rows() {
    return pieces.stream().mapToLong(piece -> piece.outline().rows()).sum();
  }

  public List<FileRef> files() {
    return pieces.stream().map(Piece::file).toList();
  }

  /** Only the files that may hold rows of a span. */
  public SortedTable within(HashSpan span) {
    int first =
        firstWhere(pieces.size(), at -> pieces.get(at).outline().hashes().last() >= span.first());
    int end =
        firstWhere(pieces.size(), at -> pieces.get(at).outline().hashes().first() > span.last());
    return new SortedTable(pieces.subList(first, end));
  }

  /** The rows of a span, fetched in reads of about so many bytes. */
  public RowCursor read(FileSource files, HashSpan span, int readBytes) {
    return new SortedTableCursor(files, within(span).pieces(), span, readBytes);
  }

  /** The first position from which on a condition holds, or the count. */
  static int firstWhere(int count, IntPredicate condition) {
    int low = 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
