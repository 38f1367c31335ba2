package org.evenmatch.dataset.diff;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.Waits;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.RememberedReads;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ids of a {@link RewrittenRange} whose records lie in different stored rows on its two
 * sides. A dump shares the base of its index with the batch before it, so only the ids that the
 * deltas and the other batches name are looked up there.
 */
final class MovedRows {
  /** A comparison of whole indexes holds about so many entries at a time. */
  private static final int HELD_ENTRIES = 1 << 16;

  /** An entry of the index of one of a side's batches. */
  record Place(int batch, int position) {}

  /** An id's live row on each side, if it has one. */
  record Move(IdHash id, @Nullable Place went, @Nullable Place came) {}

  /** The latest entry that each side has of some ids. */
  private record Entries(Map<IdHash, Place> before, Map<IdHash, Place> after) {
    void add(Entries more) {
      more.before.forEach((id, place) -> before.merge(id, place, Entries::later));
      more.after.forEach((id, place) -> after.merge(id, place, Entries::later));
    }

    Stream<IdHash> ids() {
      return Stream.concat(
          before.keySet().stream(), after.keySet().stream().filter(id -> !before.containsKey(id)));
    }

    private static Place later(Place one, Place other) {
      return one.batch > other.batch ? one : other;
    }
  }

  private record Probe(RewrittenRange.Twins pair, HashRange hashes) {}

  private final FileSource files;
  private final RewrittenRange range;
  private final Map<Part, Integer> segmentNumbers = new HashMap<>();
  private final Side before;
  private final Side after;

  private MovedRows(FileSource files, RewrittenRange range) {
    this.files = FindEarlierRows.sharingSmallReads(files);
    this.range = range;
    before = new Side(range.before());
    after = new Side(range.after());
  }

  /** Those in one slice of the ids' hashes, in the order of the ids. */
  static List<Move> find(FileSource files, RewrittenRange range, int slice, int slices) {
    MovedRows rows = new MovedRows(files, range);
    HashRange hashes = HashRange.slice(slice, slices);
    long all = RewrittenRange.entries(range.before()) + RewrittenRange.entries(range.after());
    long unshared = range.entries();
    boolean mostlyShared = 2 * unshared < all;
    int steps = (int) (1 + (mostlyShared ? unshared : all) / slices / HELD_ENTRIES);
    List<Move> moves = new ArrayList<>();
    List<IdHash> renumbered = mostlyShared ? rows.renumberedIds() : List.of();
    for (HashRange some : hashes.cut(steps)) {
      Waits.checkInterrupt();
      Entries found = mostlyShared ? rows.lookUp(some, renumbered) : null;
      // An unchecked entry stands for several ids, which only a merge of all batches sorts out.
      if (found != null && found.ids().allMatch(IdHash::isChecked)) {
        rows.compare(found, moves);
      } else {
        for (HashRange few : some.cut((int) (1 + all / slices / steps / HELD_ENTRIES))) {
          rows.compare(rows.scan(few), moves);
        }
      }
    }
    moves.sort(Comparator.comparing(Move::id));
    return moves;
  }

  private Entries scan(HashRange hashes) {
    return new Entries(
        before.read(files, before.allBut(List.of()), hashes, _ -> true),
        after.read(files, after.allBut(List.of()), hashes, _ -> true));
  }

  /** The entries of the ids that may have moved. Any other has the same entry in the same twins. */
  private Entries lookUp(HashRange hashes, List<IdHash> renumbered) {
    List<RewrittenRange.Twins> twins = range.twins();
    List<Integer> earlier = twins.stream().map(RewrittenRange.Twins::before).toList();
    List<Integer> later = twins.stream().map(RewrittenRange.Twins::after).toList();
    Entries found =
        new Entries(
            before.read(files, before.allBut(earlier), hashes, _ -> true),
            after.read(files, after.allBut(later), hashes, _ -> true));
    Set<IdHash> named = new HashSet<>();
    found.ids().forEach(named::add);
    renumbered.stream().filter(id -> hashes.holds(id.high())).forEach(named::add);
    IndexMerge.run(
        files,
        twins.stream().map(range::difference).filter(index -> !index.isEmpty()).toList(),
        hashes,
        (id, _, _, _) -> named.add(id));
    if (named.isEmpty()) {
      return found;
    }
    List<IdHash> ids = named.stream().sorted().toList();
    LongSet wanted = LongOpenHashSet.toSet(ids.stream().mapToLong(IdHash::high));
    List<Probe> probes = new ArrayList<>();
    for (RewrittenRange.Twins pair : twins) {
      FindEarlierRows.ranges(ids, range.after().get(pair.after()).index())
          .forEach(some -> probes.add(new Probe(pair, some)));
    }
    Parallel.map(
            probes,
            FindEarlierRows.PROBES_AT_ONCE,
            probe -> {
              FileSource once = new RememberedReads(files);
              return new Entries(
                  before.read(once, List.of(probe.pair.before()), probe.hashes, wanted::contains),
                  after.read(once, List.of(probe.pair.after()), probe.hashes, wanted::contains));
            })
        .forEach(found::add);
    return found;
  }

  private List<IdHash> renumberedIds() {
    List<Segment> segments =
        range.twins().stream().flatMap(pair -> range.renumbered(pair).stream()).toList();
    List<IdHash> all = new ArrayList<>();
    for (Segment segment : segments) {
      Column ids = segment.read(files, _ -> false).ids();
      for (int row = 0; row < ids.rows(); row++) {
        all.add(IdHash.of(ids.bytes(), ids.start(row), ids.length(row)));
      }
    }
    return all;
  }

  private void compare(Entries found, List<Move> moves) {
    found
        .ids()
        .forEach(
            id -> {
              Place went = ifLive(found.before.get(id));
              Place came = ifLive(found.after.get(id));
              if (before.rowAt(went) != after.rowAt(came)) {
                moves.add(new Move(id, went, came));
              }
            });
  }

  private static @Nullable Place ifLive(@Nullable Place entry) {
    return entry != null && IndexFile.holdsRow(entry.position) ? entry : null;
  }

  private final class Side {
    private final List<Batch> batches;
    private final List<int[]> starts;

    /** For each batch's segments, numbers that are equal on both sides if the bytes are. */
    private final List<int[]> segments;

    Side(List<Batch> batches) {
      this.batches = batches;
      starts = batches.stream().map(Batch::segmentStarts).toList();
      segments =
          batches.stream()
              .map(batch -> batch.segments().stream().mapToInt(this::numberOf).toArray())
              .toList();
    }

    private int numberOf(Segment segment) {
      return segmentNumbers.computeIfAbsent(segment.part().bare(), _ -> segmentNumbers.size());
    }

    List<Integer> allBut(List<Integer> left) {
      return IntStream.range(0, batches.size()).boxed().filter(at -> !left.contains(at)).toList();
    }

    /** The latest entries that some of the batches have of the wanted hashes. */
    Map<IdHash, Place> read(
        FileSource source, List<Integer> some, HashRange hashes, LongPredicate wanted) {
      Map<IdHash, Place> found = new HashMap<>();
      IndexMerge.run(
          source,
          some.stream().map(at -> batches.get(at).index()).toList(),
          hashes,
          (id, batch, position, latest) -> {
            if ((latest || !id.isChecked()) && wanted.test(id.high())) {
              int place = latest ? position : IndexFile.deletionPosition(0);
              found.put(id, new Place(some.get(batch), place));
            }
          });
      return found;
    }

    /** A number for the stored row, or -1 for none. */
    long rowAt(@Nullable Place place) {
      if (place == null) {
        return -1;
      }
      int row = IndexFile.row(place.position);
      int[] own = starts.get(place.batch);
      int segment = Batch.segmentOf(own, row);
      return (long) segments.get(place.batch)[segment] << Integer.SIZE | (row - own[segment]);
    }
  }
}
