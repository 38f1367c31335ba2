package org.evenmatch.dataset.write;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.RememberedReads;
import org.evenmatch.dataset.read.ReplacedSources;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * Counts a batch's {@link BatchEffect} from the id indexes. It looks a few ids up one by one, and
 * otherwise merges the indexes whole.
 */
public final class EffectCounter {
  /** Looking one id up in an index costs about as much as merging this many entries. */
  private static final int PROBE_ENTRIES = 2_000;

  /** The most merged entries, or their worth in look-ups, that count as cheap. */
  private static final long CHEAP_ENTRIES = 8_000_000;

  /** So few look-ups share what they read, such as small indexes and the fences of large ones. */
  private static final int SHARING_PROBES = 256;

  private static final int SHARED_PROBE_ENTRIES = 100;
  private static final int RANGES_AT_ONCE = 8;

  /** Hears, from any thread, what becomes of live rows. It knows batches by their places. */
  public interface Watcher {
    Watcher NONE = new Watcher() {};

    /** A replacing batch has no entry for the row's id. */
    default void lacked(int batch, int row, IdHash id) {}

    /** The batch has a record for the row's id, or else a deletion. */
    default void met(int batch, int row, IdHash id, boolean byRecord) {}

    /** One of the batch's own rows has an id that is not live. */
    default void added(int row) {}
  }

  private final FileSource files;
  private final List<Batch> before;
  private final Batch batch;
  private final List<ReplacedSources> replaced;

  /** Prepares to apply a batch to earlier ones, which must be of its source or of none. */
  public EffectCounter(FileSource files, Snapshot before, Batch batch) {
    this.files = files;
    this.before = before.batches();
    this.batch = batch;
    replaced = ReplacedSources.of(this.before);
  }

  /** The live records of a source, or of all the batches for null, if they are cheap to count. */
  public static @Nullable Long liveIfCheap(
      FileSource files, Snapshot batches, @Nullable String source) {
    if (areApart(batches.batches(), source)) {
      return batches.batches().stream().mapToLong(each -> each.rows() - each.displaced()).sum();
    }
    EffectCounter counter = ofEmptying(files, batches, source);
    return counter.isCheap() ? counter.count(_ -> {}).removed() : null;
  }

  /** Counts a dump without records, which removes all that is live. */
  public static EffectCounter ofEmptying(
      FileSource files, Snapshot batches, @Nullable String source) {
    Batch nothing = new Batch(source, true, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    return new EffectCounter(files, batches, nothing);
  }

  /** Whether all are of the source and none touches an earlier one, as parts of a sorted dump. */
  private static boolean areApart(List<Batch> batches, @Nullable String source) {
    for (int later = 0; later < batches.size(); later++) {
      Batch batch = batches.get(later);
      if (!Objects.equals(batch.source(), source)
          || batches.subList(0, later).stream()
              .anyMatch(old -> old.ids() != null && batch.affects(old.ids()))) {
        return false;
      }
    }
    return true;
  }

  public boolean isCheap() {
    return needsNoIndex()
        || mergeCost() <= CHEAP_ENTRIES
        || (probeCost() <= CHEAP_ENTRIES && replaced.stream().noneMatch(ReplacedSources::any));
  }

  /** Counts. {@code unknown} takes each unknown id's {@link IdHash#brief}, from any thread. */
  public BatchEffect count(LongConsumer unknown) {
    return count(unknown, Watcher.NONE);
  }

  public BatchEffect count(LongConsumer unknown, Watcher watcher) {
    if (needsNoIndex()) {
      return new BatchEffect(batch.rows() - batch.displaced(), 0, 0, 0);
    }
    List<BitSet> ended =
        IntStream.range(0, before.size())
            .mapToObj(i -> rowsOf(replaced.get(i), before.get(i)))
            .toList();
    List<BitSet> foreign = before.stream().map(this::foreignRows).toList();
    List<List<IndexFile>> indexes =
        Stream.concat(before.stream(), Stream.of(batch)).map(Batch::index).toList();
    boolean probing = probeCost() < mergeCost();
    boolean few = probing && entries(batch) <= SHARING_PROBES;
    FileSource source = few ? new RememberedReads(files) : files;
    Function<HashRange, BatchEffect> count =
        range -> {
          Tally tally = new Tally(ended, foreign, unknown, watcher);
          IndexMerge.run(source, indexes, range, tally);
          return new BatchEffect(tally.added, tally.replaced, tally.removed, tally.unknown);
        };
    List<HashRange> ranges = probing ? hashes(source) : slices();
    // A few look-ups only wait, and threads of the system would cost more than they do.
    List<BatchEffect> counts =
        few
            ? Parallel.map(ranges, RANGES_AT_ONCE, count)
            : Parallel.compute(ranges, RANGES_AT_ONCE, count);
    return counts.stream().reduce(BatchEffect.NONE, BatchEffect::plus);
  }

  private boolean needsNoIndex() {
    boolean first = before.stream().allMatch(old -> old.rows() == 0);
    return (first && batch.rows() > 0) || (entries(batch) == 0 && (first || !batch.replaces()));
  }

  private long mergeCost() {
    return entries(batch) + before.stream().mapToLong(EffectCounter::entries).sum();
  }

  /** A replacing batch also ends ids that it does not hold, which no look-up finds. */
  private long probeCost() {
    long each = entries(batch) <= SHARING_PROBES ? SHARED_PROBE_ENTRIES : PROBE_ENTRIES;
    return batch.replaces() ? Long.MAX_VALUE : entries(batch) * before.size() * each;
  }

  private static long entries(Batch batch) {
    return (long) batch.rows() + batch.deletions();
  }

  private List<HashRange> slices() {
    int slices = Math.clamp(mergeCost() / IndexFile.MAX_ENTRIES, 1, RANGES_AT_ONCE);
    return IntStream.range(0, slices).mapToObj(slice -> HashRange.slice(slice, slices)).toList();
  }

  private List<HashRange> hashes(FileSource source) {
    Set<HashRange> hashes = new LinkedHashSet<>();
    IndexMerge.run(
        source,
        List.of(batch.index()),
        HashRange.ALL,
        (id, _, _, _) -> hashes.add(new HashRange(id.high(), id.high())));
    return List.copyOf(hashes);
  }

  /** The rows that stay although the batch replaces its source, as their ids are not of it. */
  private BitSet foreignRows(Batch old) {
    String source = batch.source();
    if (!batch.replaces() || source == null || old.source() != null) {
      return new BitSet();
    }
    BitSet rows = rowsOf(new ReplacedSources(List.of(source)), old);
    rows.flip(0, old.rows());
    return rows;
  }

  private BitSet rowsOf(ReplacedSources sources, Batch old) {
    BitSet rows = new BitSet();
    int[] starts = old.segmentStarts();
    for (int i = 0; sources.any() && i < starts.length; i++) {
      int start = starts[i];
      sources.rowsOf(old.segments().get(i), files).forEach(row -> rows.set(start + row));
    }
    return rows;
  }

  /** The counts of one range of hashes. */
  private final class Tally implements IndexMerge.Visitor {
    private final List<BitSet> ended;
    private final List<BitSet> foreign;
    private final LongConsumer unknownHashes;
    private final Watcher watcher;
    private boolean wasLive;
    private int latestIndex;
    private int latestRow;
    private long added;
    private long replaced;
    private long removed;
    private long unknown;

    Tally(List<BitSet> ended, List<BitSet> foreign, LongConsumer unknownHashes, Watcher watcher) {
      this.watcher = watcher;
      this.ended = ended;
      this.foreign = foreign;
      this.unknownHashes = unknownHashes;
    }

    @Override
    public void entry(IdHash id, int index, int position, boolean latest) {
      boolean row = IndexFile.holdsRow(position);
      if (index < before.size()) {

        if (index >= latestIndex) {
          latestIndex = index;
          latestRow = IndexFile.row(position);
          wasLive = row && !ended.get(index).get(IndexFile.row(position));
        }
        if (latest
            && wasLive
            && batch.replaces()
            && !foreign.get(index).get(IndexFile.row(position))) {
          removed++;
          watcher.lacked(index, IndexFile.row(position), id);
        }
      } else if (latest) {
        if (wasLive) {
          watcher.met(latestIndex, latestRow, id, row);
        } else if (row) {
          watcher.added(IndexFile.row(position));
        }
        decide(id.brief(), row);
      }
      if (latest) {
        wasLive = false;

        latestIndex = 0;
      }
    }

    private void decide(long hash, boolean isLive) {
      if (isLive && wasLive) {
        replaced++;
      } else if (isLive) {
        added++;
      } else if (wasLive) {
        removed++;
      } else {
        unknown++;
        unknownHashes.accept(hash);
      }
    }
  }
}
