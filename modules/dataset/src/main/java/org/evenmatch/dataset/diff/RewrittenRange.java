package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;

/**
 * The batches that two snapshots have in a range of ids which a dump, an undo or a merge has
 * rewritten. All that it tells takes no file. {@link MovedRows} finds what differs.
 */
record RewrittenRange(List<Batch> before, List<Batch> after) {
  /** Beyond these, for all ranges together, it is cheaper to compare whole segments. */
  private static final long MOST_VERSIONS = 65_536;

  private static final long MOST_ENTRIES = 16_000_000;

  /** The task of each slice carries all the batches. */
  static final int MOST_SLICES = 16;

  private static final double NANOS_PER_ENTRY = 200;

  /** Fetching so many stored bytes costs about as much as looking one record up. */
  private static final long BYTES_PER_LOOK_UP = 4096;

  /** The places of two batches whose indexes differ at most in their deltas. */
  record Twins(int before, int after) {}

  private record Placed(Part segment, int start) {}

  /** The ranges of some narrowed changes, unless they are better left to a {@link SnapshotDiff}. */
  static Optional<List<RewrittenRange>> ifFew(SnapshotChanges changes) {
    List<RewrittenRange> ranges = new ArrayList<>();
    long versions = 0;
    long entries = 0;
    for (RewrittenRange range : ChangedBatches.byRange(changes.before(), changes.after())) {
      versions += range.versions();
      entries += range.entries();
      if (versions > MOST_VERSIONS
          || entries > MOST_ENTRIES
          || !BatchRows.suit(range.before)
          || !BatchRows.suit(range.after)) {
        return Optional.empty();
      }
      if (range.mayDiffer()) {
        ranges.add(range);
      }
    }
    return Optional.of(ranges);
  }

  /** About how many rows are live on one side only. */
  long versions() {
    return DiffPiece.pair(pieces(before), pieces(after)).stream()
            .mapToLong(DiffPiece::leastOneSided)
            .sum()
        + Stream.concat(before.stream(), after.stream()).mapToLong(Batch::deletions).sum();
  }

  /** About how long it takes to find them. */
  double nanos() {
    long ids = Math.ceilDiv(versions(), 2);
    long probes =
        twins().stream()
            .mapToLong(pair -> FindEarlierRows.probes(after.get(pair.after), (int) ids))
            .sum();
    return NANOS_PER_ENTRY * entries() + FindEarlierRows.NANOS_PER_PROBE * probes;
  }

  /** The earlier batches themselves if they are small for their changes, and else the other way. */
  EarlierRows earlierRows(EarlierRows lookUps) {
    long bytes = before.stream().mapToLong(Batch::bytes).sum();
    return bytes <= BYTES_PER_LOOK_UP * versions() / 2 ? new BatchRows(before) : lookUps;
  }

  /** They have the same order on both sides. */
  List<Twins> twins() {
    List<List<Part>> bases = before.stream().map(RewrittenRange::base).toList();
    List<Twins> twins = new ArrayList<>();
    for (int later = 0, first = 0; later < after.size(); later++) {
      List<Part> base = base(after.get(later));
      int found = base.isEmpty() ? -1 : bases.subList(first, bases.size()).indexOf(base);
      if (found >= 0) {
        twins.add(new Twins(first + found, later));
        first += found + 1;
      }
    }
    return twins;
  }

  /** An index of the entries that only one of two twins has. */
  List<IndexFile> difference(Twins pair) {
    List<IndexFile> one = IndexFile.deltaOf(before.get(pair.before).index());
    List<IndexFile> other = IndexFile.deltaOf(after.get(pair.after).index());
    return parts(one).equals(parts(other)) ? List.of() : IndexFile.withDelta(one, other);
  }

  /**
   * The later twin's segments whose rows have taken over the numbers of others. An entry that both
   * twins have may mean different rows there.
   */
  List<Segment> renumbered(Twins pair) {
    Batch earlier = before.get(pair.before);
    Batch later = after.get(pair.after);
    Set<Placed> kept = new HashSet<>(placed(earlier));
    List<Placed> now = placed(later);
    int end = earlier.nextRow();
    return IntStream.range(0, now.size())
        .filter(at -> now.get(at).start < end && !kept.contains(now.get(at)))
        .mapToObj(later.segments()::get)
        .toList();
  }

  /** The entries of all indexes, without the bases that twins share. */
  long entries() {
    long entries = entries(before) + entries(after);
    for (Twins pair : twins()) {
      Batch later = after.get(pair.after);
      entries -= entries(List.of(before.get(pair.before), later));
      entries += IndexFile.entriesOf(difference(pair));
    }
    return entries;
  }

  static long entries(List<Batch> batches) {
    return batches.stream().mapToLong(batch -> IndexFile.entriesOf(batch.index())).sum();
  }

  private boolean mayDiffer() {
    return entries() > 0 || twins().stream().anyMatch(pair -> !renumbered(pair).isEmpty());
  }

  private static List<SnapshotPart.Piece> pieces(List<Batch> batches) {
    return batches.stream().flatMap(batch -> batch.pieces().stream()).toList();
  }

  private static List<Part> base(Batch batch) {
    return parts(IndexFile.baseOf(batch.index()));
  }

  private static List<Part> parts(List<IndexFile> index) {
    return index.stream().map(file -> file.part().bare()).toList();
  }

  private static List<Placed> placed(Batch batch) {
    int[] starts = batch.segmentStarts();
    return IntStream.range(0, starts.length)
        .mapToObj(at -> new Placed(batch.segments().get(at).part().bare(), starts[at]))
        .toList();
  }
}
