package org.evenmatch.dataset.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.evenmatch.base.CheckedTable;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Omissions;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IndexCursor;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSink;
import org.jspecify.annotations.Nullable;

/**
 * Puts together a dump that reuses stored rows: its segments, the rows that it omits and its index.
 *
 * <p>All three follow from one list, the <i>winners</i>: the last entry of each id in the order of
 * the input. A row that no winner names is omitted, and the index has just the winners. A winner's
 * position is {@code ~n} for the reusable row n, and otherwise counts the new rows: first those of
 * whole segments, and then those of the pool.
 */
final class DumpLayout {
  /**
   * A delta may have one entry for so many of the index. Beyond that, the index is written anew.
   */
  private static final int DELTA_SHARE = 8;

  private static final int BUFFER_BYTES = 1 << 20;

  /** The stored parts of a batch. */
  record Stored(List<Segment> segments, List<IndexFile> index, @Nullable Omissions omissions) {}

  private final ReusableRows reusable;
  private final List<ReusableRows.Offer> offers;
  private final int[] starts;
  private final List<Segment> whole;
  private final int wholeRows;
  private final RowPool pool;
  private final FileSink sink;
  private final RunSpool spool;
  private final ChunkSlots slots;

  /** A bit for each reusable and each new row, which is set if a winner names it. */
  private final CheckedTable oldWinners;

  private final CheckedTable newWinners;
  private final long newRows;

  /** For each offer that is copied, a table of the new rows that its rows have become. */
  private final @Nullable CheckedTable[] copies;

  private final List<Integer> listed = new ArrayList<>();
  private final List<Segment> fresh = new ArrayList<>();

  /** The first row in the batch of each listed offer, and of the new rows. */
  private final int[] placed;

  private int firstNewRow;

  DumpLayout(
      ReusableRows reusable,
      List<Segment> whole,
      RowPool pool,
      FileSink sink,
      RunSpool spool,
      ChunkSlots slots) {
    this.reusable = reusable;
    this.whole = whole;
    this.pool = pool;
    this.sink = sink;
    this.spool = spool;
    this.slots = slots;
    offers = reusable.offers();
    starts = reusable.starts();
    wholeRows = whole.stream().mapToInt(Segment::rows).sum();
    newRows = (long) wholeRows + pool.rows();
    oldWinners = spool.allocate(Math.ceilDiv(reusable.rows(), Byte.SIZE));
    newWinners = spool.allocate(Math.ceilDiv(newRows, Byte.SIZE));
    copies = new CheckedTable[offers.size()];
    placed = new int[offers.size()];
  }

  /** Notes a winner. Any thread may call it. */
  void keep(int position) {
    if (position < 0) {
      oldWinners.setBit(~position);
    } else if (IndexFile.holdsRow(position)) {
      newWinners.setBit(IndexFile.row(position));
    }
  }

  /**
   * Stores what is left to store.
   *
   * @param winners in the spool, each of them {@link #keep kept}
   * @param rowBytes the mean uncompressed size of a row
   */
  Stored finish(List<IndexFile> winners, int slices, long rowBytes) {
    chooseSegments(rowBytes);
    List<IndexFile> index =
        !listed.isEmpty() && !reusable.index().isEmpty() && number(true)
            ? withDelta(winners, slices)
            : null;
    if (index == null) {
      number(false);
      index = difference(List.of(), winners, slices, sink);
    }
    List<Segment> segments = new ArrayList<>();
    List<Integer> firstRows = new ArrayList<>();
    for (int offer : listed) {
      segments.add(offers.get(offer).segment());
      firstRows.add(placed[offer]);
    }
    int[] freshStarts = Batch.startsOf(fresh);
    segments.addAll(fresh);
    Arrays.stream(freshStarts).forEach(start -> firstRows.add(firstNewRow + start));
    Omissions omissions =
        Omissions.write(
            firstRows,
            i ->
                i < listed.size()
                    ? omitted(listed.get(i))
                    : newLosers(freshStarts[i - listed.size()], segments.get(i).rows()),
            sink);
    return new Stored(segments, index, omissions);
  }

  /** Lists each offer that has a winner, or copies its winners into the pool. */
  private void chooseSegments(long rowBytes) {
    List<Segment> offered = offers.stream().map(ReusableRows.Offer::segment).toList();
    int[] kept = new int[offers.size()];
    Arrays.setAll(kept, i -> offered.get(i).rows() - omitted(i).cardinality());
    BitSet renewed = SegmentRenewal.choose(offered, kept, rowBytes);
    // Omitted rows take up numbers, which must not run out.
    boolean crowded = reusable.rows() + newRows > Batch.MAX_ROWS;
    List<Integer> copied = new ArrayList<>();
    for (int i = 0; i < kept.length; i++) {
      if (kept[i] > 0) {
        (renewed.get(i) || (crowded && kept[i] < offered.get(i).rows()) ? copied : listed).add(i);
      }
    }
    List<CheckedTable> tables = slots.compute(copied.size(), i -> copy(copied.get(i)));
    for (int i = 0; i < tables.size(); i++) {
      copies[copied.get(i)] = tables.get(i);
    }
    fresh.addAll(whole);
    fresh.addAll(pool.finish());
  }

  private CheckedTable copy(int offer) {
    Segment segment = offers.get(offer).segment();
    BitSet omitted = omitted(offer);
    int next =
        wholeRows + pool.add(Chunks.without(segment.read(reusable.files(), _ -> true), omitted));
    CheckedTable table = spool.allocate((long) Integer.BYTES * segment.rows());
    for (int row = omitted.nextClearBit(0);
        row < segment.rows();
        row = omitted.nextClearBit(row + 1)) {
      table.setInt(row, next++);
    }
    return table;
  }

  /**
   * Numbers the batch's rows, and returns whether the numbers suffice.
   *
   * @param asIndexed whether segments keep their numbers in the older index, which may leave gaps
   */
  private boolean number(boolean asIndexed) {
    long next = 0;
    for (int offer : listed) {
      next = asIndexed ? Math.max(next, offers.get(offer).indexedAt()) : next;
      placed[offer] = (int) next;
      next += offers.get(offer).segment().rows();
    }
    firstNewRow = (int) next;
    return next + fresh.stream().mapToLong(Segment::rows).sum() <= Batch.MAX_ROWS;
  }

  /** The older index with a delta, or null if that would be too long. */
  private @Nullable List<IndexFile> withDelta(List<IndexFile> winners, int slices) {
    List<IndexFile> delta = difference(reusable.index(), winners, slices, spool);
    long entries = IndexFile.entriesOf(delta);
    if (DELTA_SHARE * entries > IndexFile.entriesOf(winners)) {
      return null;
    }
    IndexWriter joined = new IndexWriter(sink, entries);
    IndexMerge.run(spool, List.of(delta), HashRange.ALL, (id, _, at, _) -> joined.add(id, at));
    return IndexFile.withDelta(reusable.index(), joined.finish());
  }

  /** Writes the entries that either the base or the batch has, but not both. */
  private List<IndexFile> difference(
      List<IndexFile> base, List<IndexFile> winners, int slices, FileSink to) {
    long expected = base.isEmpty() ? IndexFile.entriesOf(winners) : 0;
    return slots
        .compute(
            slices,
            slice -> {
              HashRange range = HashRange.slice(slice, slices);
              IndexCursor entries =
                  new IndexCursor(
                      new IndexCursor.Run(
                          reusable.files(), base, range, BUFFER_BYTES, IntUnaryOperator.identity()),
                      new IndexCursor.Run(spool, winners, range, BUFFER_BYTES, this::inBatch),
                      0);
              IndexWriter index = new IndexWriter(to, expected);
              index.addAll(entries);
              return index.finish();
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** A winner's position in the batch. A deletion is its id's only entry, so any place will do. */
  private int inBatch(int position) {
    if (position >= 0) {
      return IndexFile.holdsRow(position)
          ? IndexFile.rowPosition(firstNewRow + IndexFile.row(position))
          : IndexFile.deletionPosition(0);
    }
    int offer = Batch.segmentOf(starts, ~position);
    int row = ~position - starts[offer];
    CheckedTable copy = copies[offer];
    return IndexFile.rowPosition(
        copy == null ? placed[offer] + row : firstNewRow + copy.getInt(row));
  }

  private BitSet omitted(int offer) {
    return losers(oldWinners, starts[offer], offers.get(offer).segment().rows());
  }

  /** Rows beyond the marks are copies, of which none is omitted. */
  private BitSet newLosers(int first, int rows) {
    return losers(newWinners, first, Math.clamp(newRows - first, 0, rows));
  }

  private static BitSet losers(CheckedTable marks, int first, int rows) {
    BitSet losers = marks.bits(first, rows);
    losers.flip(0, rows);
    return losers;
  }
}
