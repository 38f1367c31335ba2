package org.evenmatch.catalogue.index;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.SearchWords;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * Makes a snapshot's {@link SearchIndex}, and reads only what an earlier index lacks. While that is
 * little, the earlier one stays as it is, and searches read the rest. Under a standing order an
 * {@link IndexUpdate} is made beside the rounds, so that none of them waits for it.
 */
public final class IndexStages {
  /** In rows. Every search asks every file, so a task should about fill one. */
  private static final FileShares.Limits LIMITS = new FileShares.Limits(150_000, 400_000);

  private static final double NANOS_PER_ROW = 10_000;

  /** Reading so many rows adds a few milliseconds to a search. A segment counts as some more. */
  private static final long MOST_UNINDEXED = 16_384;

  private static final int SEGMENT_ROWS = 256;

  /** A search of a large catalogue asks many files anyway, and an update lists all segments. */
  private static final int RECORDS_PER_UNINDEXED = 2_000;

  /** No later round may come to adopt an update, so a round indexes so many changes itself. */
  private static final long MANY_CHANGES = 32_768;

  /** The same once so many updates are due. */
  private static final int MOST_OVERDUE = 128;

  /**
   * The edition before.
   *
   * @param unindexed null before format 8
   * @param update one that has been made beside the publications
   */
  public record Earlier(
      Snapshot snapshot,
      List<FileRef> index,
      @Nullable Long unindexed,
      @Nullable IndexUpdate update) {}

  private final long unindexed;
  private final Supplier<BuiltIndex> built;

  private IndexStages(long unindexed, Supplier<BuiltIndex> built) {
    this.unindexed = unindexed;
    this.built = built;
  }

  /** Starts the stage for all segments that an index lacks, which may have no files. */
  public static IndexStages update(FlowContext flow, Snapshot snapshot, List<FileRef> index) {
    return new IndexStages(0, build(flow, snapshot, index));
  }

  /**
   * Starts it if it is due.
   *
   * @param changes the changed records of a round beside which updates are made, or else null
   */
  public static IndexStages after(
      FlowContext flow, Snapshot snapshot, Earlier earlier, @Nullable Long changes) {
    BuiltIndex kept = new BuiltIndex(earlier.index, earlier.index, Map.of());
    long due = due(snapshot.rows());
    long lacking =
        Objects.requireNonNullElse(earlier.unindexed, MOST_OVERDUE * due)
            + added(earlier.snapshot, snapshot);
    IndexUpdate update = earlier.update;
    if (update != null && update.after().name().equals(earlier.index.getFirst().name())) {
      kept = new BuiltIndex(update.files(), update.shared(), Map.of());
      lacking -= update.covered();
    }
    if (lacking < (changes != null && changes < MANY_CHANGES ? MOST_OVERDUE * due : due)) {
      BuiltIndex same = kept;
      return new IndexStages(Math.max(0, lacking), () -> same);
    }
    // It starts from the files that the catalogue keeps.
    return update(flow, snapshot, earlier.index);
  }

  /** Whether an update is due for an edition of so many records. */
  public static boolean isDue(@Nullable Long unindexed, long records) {
    return unindexed != null && unindexed >= due(records);
  }

  private static long due(long records) {
    return Math.max(MOST_UNINDEXED, records / RECORDS_PER_UNINDEXED);
  }

  /** The weight of the segments that only the later snapshot has. */
  private static long added(Snapshot earlier, Snapshot later) {
    Snapshot before = unshared(earlier, later);
    Snapshot after = unshared(later, earlier);
    Set<String> gone =
        segmentsOutside(before, after).map(RowReader::nameOf).collect(Collectors.toSet());
    return segmentsOutside(after, before)
        .filter(segment -> !gone.contains(RowReader.nameOf(segment)))
        .mapToLong(segment -> segment.rows() + SEGMENT_ROWS)
        .sum();
  }

  /** The snapshots of two rounds have the very same objects for nearly all their batches. */
  private static Snapshot unshared(Snapshot snapshot, Snapshot other) {
    Set<Batch> shared = Collections.newSetFromMap(new IdentityHashMap<>(other.batches().size()));
    shared.addAll(other.batches());
    return new Snapshot(snapshot.batches().stream().filter(it -> !shared.contains(it)).toList());
  }

  private static Stream<Segment> segmentsOutside(Snapshot snapshot, Snapshot other) {
    Set<Ends> known = other.batches().stream().map(Ends::of).collect(Collectors.toSet());
    return snapshot.batches().stream()
        .filter(batch -> !known.contains(Ends.of(batch)))
        .flatMap(batch -> batch.segments().stream());
  }

  /** Tells a batch from others, without a look at all its segments. */
  private record Ends(String first, String last, int segments) {
    static Ends of(Batch batch) {
      List<Segment> all = batch.segments();
      return all.isEmpty()
          ? new Ends("", "", 0)
          : new Ends(RowReader.nameOf(all.getFirst()), RowReader.nameOf(all.getLast()), all.size());
    }
  }

  /** At most so many rows lie outside the index. */
  public long unindexed() {
    return unindexed;
  }

  /** Waits for the index. */
  public BuiltIndex finish() {
    return built.get();
  }

  private static Supplier<BuiltIndex> build(
      FlowContext flow, Snapshot snapshot, List<FileRef> earlier) {
    Map<String, Segment> units = new LinkedHashMap<>();
    for (Batch batch : snapshot.batches()) {
      batch.segments().forEach(segment -> units.putIfAbsent(SearchIndex.unitOf(segment), segment));
    }
    // A file of which most has gone is made again, so an index has at most twice the units it
    // needs.
    SearchIndex kept =
        new SearchIndex(
            earlier.isEmpty()
                ? List.of()
                : SearchIndex.read(flow.files(), earlier).pieces().stream()
                    .filter(
                        piece ->
                            2 * piece.units().stream().filter(units::containsKey).count()
                                >= piece.units().size())
                    .toList());
    List<Segment> lacking = units.values().stream().filter(unit -> !kept.covers(unit)).toList();
    Supplier<List<SearchIndex.Piece>> added = lacking.isEmpty() ? List::of : start(flow, lacking);
    return () -> kept.saveWith(added.get(), flow.sink());
  }

  private static Supplier<List<SearchIndex.Piece>> start(FlowContext flow, List<Segment> segments) {
    flow.expect(NANOS_PER_ROW * segments.stream().mapToLong(Segment::rows).sum());
    // A run that another release began must not take over the words that it spelled.
    String name = "index-words-" + SearchWords.revision();
    List<FileShares.Share<Segment>> shares =
        FileShares.plan(flow, name + "-shares", segments, Segment::file, Segment::rows, LIMITS);
    Stage<SavePostings.Saved> stage =
        flow.submit(
            name,
            SavePostings.Saved.class,
            shares.stream()
                .map(
                    share ->
                        new Task<>(
                            new SavePostings(share.items()),
                            List.of(),
                            share.worker(),
                            0,
                            NANOS_PER_ROW * share.items().stream().mapToLong(Segment::rows).sum()))
                .toList());
    return () -> pieces(stage, shares);
  }

  private static List<SearchIndex.Piece> pieces(
      Stage<SavePostings.Saved> stage, List<FileShares.Share<Segment>> shares) {
    List<String> names =
        shares.stream().flatMap(share -> share.items().stream()).map(SearchIndex::unitOf).toList();
    List<SearchIndex.Piece> pieces = new ArrayList<>();
    int next = 0;
    for (Stage.Accepted<SavePostings.Saved> task : stage.await()) {
      Iterator<FileRef> files = task.files().iterator();
      for (SavePostings.Outline file : task.summary().files()) {
        pieces.add(
            new SearchIndex.Piece(
                new PostingsFile(files.next(), file.buckets()),
                names.subList(next, next + file.units()),
                null));
        next += file.units();
      }
    }
    return pieces;
  }
}
