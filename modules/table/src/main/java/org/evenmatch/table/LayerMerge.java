package org.evenmatch.table;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.evenmatch.files.FetchedRanges;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * The plan to write some adjacent layers of a table as one. A layer is due once the newer ones
 * together are as large, so their number and the rewritings of a row grow with the logarithm of the
 * changes.
 *
 * <p>An update merges only layers above the last <i>large</i> one, and a merge in the background
 * only the others. So the two never meet.
 *
 * @param layers oldest first; none if an update only adds a layer
 * @param format that of the result, which is the new base unless the format is a layer's
 */
public record LayerMerge(List<SortedTable> layers, TableLayout format) {
  /** A base is due sooner, as scans and the disk pay for each of its outdated rows. */
  private static final int BASE_RATIO = 4;

  /** Saves the merged rows of a span. */
  record Part(LayerMerge merge, HashSpan span) implements Work<SortedTable> {
    @Override
    public SortedTable run(TaskContext context) {
      SortedTableWriter table = new SortedTableWriter(context, merge.format);
      merge.read(context.files(), span, RowCursor.of(List.of())).forEach(table::add);
      return table.table();
    }
  }

  /** The layers to write together with about so many new rows. All have under {@code largeRows}. */
  public static LayerMerge forUpdate(LayeredTable table, long newRows, long largeRows) {
    List<SortedTable> all = table.layers();
    return due(table, all, afterLarge(all, largeRows), all.size(), newRows);
  }

  /** The merge, if one is due, among the layers that {@link #forUpdate} leaves alone. */
  public static Optional<LayerMerge> ofLarge(LayeredTable table, long largeRows) {
    List<SortedTable> all = table.layers();
    return Optional.of(due(table, all, 0, afterLarge(all, largeRows), 0))
        .filter(merge -> merge.layers.size() > 1);
  }

  private static int afterLarge(List<SortedTable> all, long largeRows) {
    int first = all.size();
    while (first > 0 && all.get(first - 1).rows() < largeRows) {
      first--;
    }
    return first;
  }

  private static LayerMerge due(
      LayeredTable table, List<SortedTable> all, int from, int end, long newRows) {
    int first = end;
    long newer = newRows;
    for (int at = end - 1; at >= from; at--) {
      long rows = all.get(at).rows();
      first = rows <= (at == 0 ? BASE_RATIO : 1) * newer ? at : first;
      newer += rows;
    }
    TableLayout format = first == 0 ? table.format().forBase() : table.format().forLayer();
    return new LayerMerge(all.subList(first, end), format);
  }

  /** Those that it reads. */
  public long rows() {
    return layers.stream().mapToLong(SortedTable::rows).sum();
  }

  /** Only the pieces that may hold rows of a span, for a task to {@link #read}. */
  public LayerMerge within(HashSpan span) {
    return new LayerMerge(layers.stream().map(each -> each.within(span)).toList(), format);
  }

  /**
   * The rows to write for a span. Tombstones and rows that cancel stay while a layer remains under
   * them.
   *
   * @param newRows those of the span, in order
   */
  public RowCursor read(FileSource files, HashSpan span, RowCursor newRows) {
    // New rows may cancel each other.
    RowCursor top =
        format.layering() == TableLayout.Layering.ADD
            ? new SummedRows(newRows, RowCursor.of(List.of()))
            : newRows;
    FileSource fetched = new FetchedRanges(files, piecesInside(span));
    RowCursor rows =
        LayeredTable.combine(
            format, top, layers, LayeredTable.reader(fetched, WantedKeys.of(span), layers));
    return format.layer() ? rows : LayeredTable.settled(format, rows);
  }

  private List<FileRange> piecesInside(HashSpan span) {
    return layers.stream()
        .flatMap(layer -> layer.within(span).pieces().stream())
        .filter(piece -> span.holds(piece.outline().hashes().first()))
        .filter(piece -> span.holds(piece.outline().hashes().last()))
        .map(SortedTable.Piece::range)
        .toList();
  }

  /** Up to so many spans of about equal rows, which cover all keys. They are cut between pieces. */
  public List<HashSpan> spans(int most) {
    List<SortedTable.Outline> pieces =
        layers.stream()
            .flatMap(layer -> layer.pieces().stream())
            .map(SortedTable.Piece::outline)
            .sorted(Comparator.comparingLong(piece -> piece.hashes().last()))
            .toList();
    List<HashSpan> spans = new ArrayList<>();
    long each = Math.ceilDiv(rows(), most);
    long first = Long.MIN_VALUE;
    long passed = 0;
    for (SortedTable.Outline piece : pieces.subList(0, Math.max(0, pieces.size() - 1))) {
      passed += piece.rows();
      long last = piece.hashes().last();
      if (passed >= each * (spans.size() + 1) && first <= last && last < Long.MAX_VALUE) {
        spans.add(new HashSpan(first, last));
        first = last + 1;
      }
    }
    spans.add(new HashSpan(first, Long.MAX_VALUE));
    return spans;
  }

  /** Up to so many tasks without new rows, whose tables are to be {@link SortedTable#concat}ed. */
  public List<Work<SortedTable>> tasks(int most) {
    return spans(most).stream()
        .<Work<SortedTable>>map(span -> new Part(within(span), span))
        .toList();
  }

  /** Whether a table still has these layers, as it does after any number of updates. */
  public boolean appliesTo(LayeredTable table) {
    return placeIn(table.layers()) >= 0;
  }

  /** The table with the written rows in place of the merged layers. */
  public LayeredTable applyTo(LayeredTable table, SortedTable written) {
    List<SortedTable> all = new ArrayList<>(table.layers());
    int first = placeIn(all);
    if (first < 0) {
      throw new IllegalArgumentException("the table no longer has the merged layers");
    }
    all.subList(first, first + layers.size()).clear();
    all.add(first, written);
    return new LayeredTable(
        all.getFirst(), all.stream().skip(1).filter(each -> !each.pieces().isEmpty()).toList());
  }

  private int placeIn(List<SortedTable> all) {
    int first =
        format.layer()
            ? Collections.lastIndexOfSubList(all, layers)
            : Collections.indexOfSubList(all, layers);
    return (first > 0) == format.layer() ? first : -1;
  }
}
