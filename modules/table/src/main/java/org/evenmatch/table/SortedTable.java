package org.evenmatch.table;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/**
 * Stored rows in order. A key's rows may go on over pages and pieces.
 *
 * <p>A piece is a run of {@linkplain RowPageWriter pages}, an index, and in a layer a {@linkplain
 * KeyFilterBits filter}. A page is a Zstandard frame, unless its keys are numbers and its values
 * numbers or coded. The index has, for each page, the first and last hash and the offset of the
 * page's end.
 */
public record SortedTable(List<Piece> pieces, TableLayout format) implements FileList {
  public static final SortedTable EMPTY = new SortedTable(List.of());

  private static final int PIECES_AT_ONCE = 16;

  /**
   * What a piece holds. Offsets count from its start.
   *
   * @param filterWords null without a filter
   */
  public record Outline(
      HashSpan hashes, long rows, int indexOffset, @Nullable Integer filterWords) {}

  /** Where a piece lies in a file that it shares. */
  public record Extent(int offset, int length) {}

  /** A whole file, or an extent of one. */
  public record Piece(FileRef file, Outline outline, @Nullable Extent extent) {
    public Piece(FileRef file, Outline outline) {
      this(file, outline, null);
    }

    FileRange range() {
      return extent == null
          ? new FileRange(file, 0, file.size())
          : new FileRange(file, extent.offset(), extent.length());
    }
  }

  /** A table from before format 8 names no format. */
  @JsonCreator
  public SortedTable {
    format = Objects.requireNonNullElse(format, TableLayout.PLAIN);
  }

  public SortedTable(List<Piece> pieces) {
    this(pieces, TableLayout.PLAIN);
  }

  /** Joins the files that a stage's tasks saved through a plain {@link SortedTableWriter} each. */
  public static <S> SortedTable of(Stage<S> stage, Function<S, List<Outline>> outlines) {
    return of(stage, outlines, TableLayout.PLAIN);
  }

  /** The same for any format. Each task has later keys than the one before. */
  public static <S> SortedTable of(
      Stage<S> stage, Function<S, List<Outline>> outlines, TableLayout format) {
    List<Piece> pieces = new ArrayList<>();
    for (Stage.Accepted<S> task : stage.await()) {
      Iterator<FileRef> files = task.files().iterator();
      outlines.apply(task.summary()).forEach(each -> pieces.add(new Piece(files.next(), each)));
    }
    return new SortedTable(pieces, format);
  }

  /** Joins tables of one format, each of which has later keys than the one before. */
  public static SortedTable concat(List<SortedTable> parts, TableLayout format) {
    return new SortedTable(parts.stream().flatMap(part -> part.pieces.stream()).toList(), format);
  }

  /** Tells a table that has pieces from all that begin with another. */
  public String name() {
    FileRange first = pieces.getFirst().range();
    return first.file().name() + "@" + first.offset();
  }

  public long rows() {
    return pieces.stream().mapToLong(piece -> piece.outline().rows()).sum();
  }

  /** Only the pieces that may hold rows of a span. */
  public SortedTable within(HashSpan span) {
    int end =
        firstWhere(pieces.size(), at -> pieces.get(at).outline().hashes().first() > span.last());
    return new SortedTable(pieces.subList(reaching(span.first()), end), format);
  }

  /** The rows of a span, fetched in reads of about so many bytes. */
  public RowCursor read(FileSource files, HashSpan span, int readBytes) {
    return read(files, WantedKeys.of(span), readBytes);
  }

  RowCursor read(FileSource files, WantedKeys keys, int readBytes) {
    List<Piece> some = overlapping(keys);
    return RowCursor.concat(
        some.size(), at -> new PieceCursor(files, some.get(at), format, keys, 0, readBytes));
  }

  /** The same for scattered keys. Each read may be a call, so several pieces are read at once. */
  RowCursor probe(FileSource files, WantedKeys keys, int readBytes) {
    List<List<Piece>> windows =
        overlapping(keys).stream().gather(Gatherers.windowFixed(PIECES_AT_ONCE)).toList();
    return RowCursor.concat(
        windows.size(),
        at -> {
          int each = readBytes / windows.get(at).size();
          List<PieceCursor> cursors =
              Parallel.map(
                  windows.get(at),
                  PIECES_AT_ONCE,
                  piece -> new PieceCursor(files, piece, format, keys, 0, each).readAhead());
          return RowCursor.concat(cursors.size(), cursors::get);
        });
  }

  /** The pieces whose spans meet the keys. It takes no time for the others. */
  List<Piece> overlapping(WantedKeys keys) {
    List<Piece> found = new ArrayList<>();
    int piece = 0;
    for (int key = 0; key < keys.size(); ) {
      piece = Math.max(piece, reaching(keys.first(key)));
      if (piece == pieces.size()) {
        break;
      }
      long first = pieces.get(piece).outline().hashes().first();
      if (first <= keys.last(key)) {
        found.add(pieces.get(piece++));
      } else {
        key = keys.reaching(first);
      }
    }
    return found;
  }

  private int reaching(long hash) {
    return firstWhere(pieces.size(), at -> pieces.get(at).outline().hashes().last() >= hash);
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
