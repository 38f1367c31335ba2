package org.evenmatch.catalogue.index;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** Makes a snapshot's {@link SearchIndex}, and reads only what an earlier index lacks. */
public final class IndexStages {
  /** In rows. Every search asks every file, so tasks are large. */
  private static final FileShares.Limits LIMITS = new FileShares.Limits(500_000, 2_000_000);

  private static final double NANOS_PER_ROW = 1000;

  private final FlowContext flow;
  private final SearchIndex kept;
  private final List<Supplier<List<SearchIndex.Piece>>> started = new ArrayList<>();

  /**
   * Starts the stages.
   *
   * @param keys by the name of a segment, its key hashes
   * @param earlier the files of an earlier index, or none
   */
  public IndexStages(
      FlowContext flow, Snapshot snapshot, Map<String, FileRange> keys, List<FileRef> earlier) {
    this.flow = flow;
    Map<String, IndexUnit> units = new LinkedHashMap<>();
    for (Batch batch : snapshot.batches()) {
      for (Segment segment : batch.segments()) {
        Stream.of(
                new IndexUnit(segment, null),
                new IndexUnit(segment, keys.get(RowReader.nameOf(segment))))
            .forEach(unit -> units.putIfAbsent(unit.name(), unit));
      }
    }
    // A file of which most has gone is made again, so an index has at most twice the units it
    // needs.
    kept =
        new SearchIndex(
            earlier.isEmpty()
                ? List.of()
                : SearchIndex.read(flow.files(), earlier).pieces().stream()
                    .filter(
                        piece ->
                            2 * piece.units().stream().filter(units::containsKey).count()
                                >= piece.units().size())
                    .toList());
    List<IndexUnit> lacking = units.values().stream().filter(unit -> !kept.covers(unit)).toList();
    start("index-words", lacking.stream().filter(unit -> unit.keys() == null).toList(), false);
    start("index-keys", lacking.stream().filter(unit -> unit.keys() != null).toList(), true);
  }

  /** Waits, and returns all files of the index. Some may be those of the earlier one. */
  public List<FileRef> finish() {
    List<SearchIndex.Piece> pieces = new ArrayList<>(kept.pieces());
    started.forEach(stage -> pieces.addAll(stage.get()));
    return new SearchIndex(pieces).save(flow.sink());
  }

  private void start(String name, List<IndexUnit> units, boolean withRows) {
    if (units.isEmpty()) {
      return;
    }
    List<FileShares.Share<IndexUnit>> shares =
        FileShares.plan(
            flow, name + "-shares", units, IndexUnit::file, unit -> unit.segment().rows(), LIMITS);
    Stage<SavePostings.Saved> stage =
        flow.submit(
            name,
            SavePostings.Saved.class,
            shares.stream()
                .map(
                    share ->
                        new Task<>(
                            new SavePostings(share.items(), withRows),
                            List.of(),
                            share.worker(),
                            0,
                            NANOS_PER_ROW
                                * share.items().stream()
                                    .mapToLong(unit -> unit.segment().rows())
                                    .sum()))
                .toList());
    started.add(() -> pieces(stage, shares, withRows));
  }

  private static List<SearchIndex.Piece> pieces(
      Stage<SavePostings.Saved> stage, List<FileShares.Share<IndexUnit>> shares, boolean withRows) {
    List<String> names =
        shares.stream().flatMap(share -> share.items().stream()).map(IndexUnit::name).toList();
    List<SearchIndex.Piece> pieces = new ArrayList<>();
    int next = 0;
    for (Stage.Accepted<SavePostings.Saved> task : stage.await()) {
      Iterator<FileRef> files = task.files().iterator();
      for (SavePostings.Outline file : task.summary().files()) {
        pieces.add(
            new SearchIndex.Piece(
                new PostingsFile(files.next(), file.buckets(), withRows),
                names.subList(next, next + file.units())));
        next += file.units();
      }
    }
    return pieces;
  }
}
