package org.evenmatch.dataset.write;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.read.ReplacedSources;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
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

  private static final int RANGES_AT_ONCE = 8;

  public static final int NO_BATCH = -1;

  private record Row(Batch batch, int row, long id) {}

  private record Read(String file, int offset, int length) {}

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
  static EffectCounter ofEmptying(FileSource files, Snapshot batches, @Nullable String source) {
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
    return count(unknown, NO_BATCH, _ -> {});
  }

  /**
   * Some of the live ids that a replacing batch lacks. It reads only the segments that hold them.
   *
   * @param except the place of an earlier batch whose ids are left out, or {@link #NO_BATCH}
   * @param chosen picks ids by their {@link IdHash#brief}
   */
  public List<String> lackedIds(int most, int except, LongPredicate chosen) {
    Map<Segment, List<Integer>> rows = new ConcurrentHashMap<>();
    AtomicLong found = new AtomicLong();
    count(
        _ -> {},
        except,
        lacked -> {
          if (chosen.test(lacked.id()) && found.incrementAndGet() <= most) {
            int[] starts = lacked.batch().segmentStarts();
            int segment = Batch.segmentOf(starts, lacked.row());
            rows.computeIfAbsent(
                    lacked.batch().segments().get(segment), _ -> new CopyOnWriteArrayList<>())
                .add(lacked.row() - starts[segment]);
          }
        });
    List<String> ids = new ArrayList<>();
    rows.forEach(
        (segment, wanted) -> {
          Column column = segment.read(files, _ -> false).ids();
          wanted.forEach(row -> ids.add(column.text(row)));
        });
    return ids;
  }

  private BatchEffect count(LongConsumer unknown, int except, Consumer<Row> lacked) {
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
    FileSource source = probing && entries(batch) <= SHARING_PROBES ? remembering(files) : files;
    return Parallel.compute(
            probing ? hashes(source) : slices(),
            RANGES_AT_ONCE,
            range -> {
              Tally tally = new Tally(ended, foreign, unknown, except, lacked);
              IndexMerge.run(source, indexes, range, tally);
              return new BatchEffect(tally.added, tally.replaced, tally.removed, tally.unknown);
            })
        .stream()
        .reduce(BatchEffect.NONE, BatchEffect::plus);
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
    return batch.replaces() ? Long.MAX_VALUE : entries(batch) * before.size() * PROBE_ENTRIES;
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

  private static FileSource remembering(FileSource files) {
    Map<Read, byte[]> reads = new ConcurrentHashMap<>();
    return (file, offset, length) ->
        reads.computeIfAbsent(
            new Read(file.name(), offset, length), _ -> files.read(file, offset, length));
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
    private final int except;
    private final Consumer<Row> lacked;
    private boolean excepted;
    private boolean wasLive;
    private int latestIndex;
    private long added;
    private long replaced;
    private long removed;
    private long unknown;

    Tally(
        List<BitSet> ended,
        List<BitSet> foreign,
        LongConsumer unknownHashes,
        int except,
        Consumer<Row> lacked) {
      this.except = except;
      this.lacked = lacked;
      this.ended = ended;
      this.foreign = foreign;
      this.unknownHashes = unknownHashes;
    }

    @Override
    public void entry(IdHash id, int index, int position, boolean latest) {
      boolean row = IndexFile.holdsRow(position);
      if (index < before.size()) {
        excepted |= row && index == except;
        if (index >= latestIndex) {
          latestIndex = index;
          wasLive = row && !ended.get(index).get(IndexFile.row(position));
        }
        if (latest
            && wasLive
            && batch.replaces()
            && !foreign.get(index).get(IndexFile.row(position))) {
          removed++;
          if (!excepted) {
            lacked.accept(new Row(before.get(index), IndexFile.row(position), id.brief()));
          }
        }
      } else if (latest) {
        decide(id.brief(), row);
      }
      if (latest) {
        wasLive = false;
        excepted = false;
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
