package org.evenmatch.catalogue;

import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * Adjacent publications of an {@link Archive}, in tables whose rows are {@link Labelled} with their
 * publications' numbers.
 *
 * @param time that of the first
 * @param entries an {@link Entry} under each number
 * @param changes the {@link RecordChange}s of each
 * @param reversed if not null, there is one publication, whose own large table {@code changes} is.
 *     Its rows have no labels, and this says whether they count backwards.
 * @param images null once they are over a day old
 */
public record HistorySegment(
    long first,
    long last,
    long time,
    SortedTable entries,
    SortedTable changes,
    @Nullable Boolean reversed,
    @Nullable Images images) {
  /**
   * One publication.
   *
   * @param info without its file of changes
   * @param job null if its edition had gone by the time of its folding
   */
  public record Entry(
      PublicationInfo info,
      Map<String, ChangeCounts> sources,
      @Nullable TableShape shape,
      @Nullable PublishedJob job) {
    public KeyedRow row() {
      return KeyedRow.ofNumber(info.number(), ByteSlice.of(Wire.encode(this)));
    }

    static Entry of(KeyedRow row) {
      return Wire.decode(row.value().toArray(), Entry.class);
    }
  }

  /**
   * What each publication had under the keys that the next one changed. An empty value says that it
   * had nothing.
   *
   * @param contents whole records, under their ids
   * @param bands those of the values that crossed a {@code rarer_than}
   */
  public record Images(
      SortedTable records,
      SortedTable entities,
      SortedTable times,
      SortedTable contents,
      SortedTable bands) {
    public static Images of(List<SortedTable> tables) {
      return new Images(tables.get(0), tables.get(1), tables.get(2), tables.get(3), tables.get(4));
    }

    public List<SortedTable> tables() {
      return List.of(records, entities, times, contents, bands);
    }
  }

  /** The rows that merging it would write. */
  public long weight() {
    long imaged =
        images == null ? 0 : images.entities.rows() + images.contents.rows() + images.bands.rows();
    return entries.rows() + changes.rows() + imaged;
  }

  public HistorySegment withoutImages() {
    return new HistorySegment(first, last, time, entries, changes, reversed, null);
  }
}
