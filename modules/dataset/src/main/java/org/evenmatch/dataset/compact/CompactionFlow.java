package org.evenmatch.dataset.compact;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.FileEnds;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.legacy.AddChecks;
import org.evenmatch.dataset.read.DeadRowResolver;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.dataset.write.BinaryIds;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/**
 * Carries out a {@link Compaction}: settles the merges' inputs, rewrites them, packs parts, and
 * renews old indexes.
 */
public final class CompactionFlow implements Flow {
  /** A task writes about this much, unless one new batch is larger. */
  private static final long TASK_BYTES = 4 << 20;

  /** Counted for each part that a task writes, so that every task but the last fills its pack. */
  private static final long PART_BYTES = TASK_BYTES / CompactionPlanner.FULL_PACK_PARTS / 4;

  private static final long ENTRY_BYTES = 64;
  private static final double NANOS_PER_BYTE = 50;

  private final Compaction plan;
  private final int maxEntries;

  public CompactionFlow(Compaction plan) {
    this(plan, MergeBatches.MAX_ENTRIES);
  }

  /** A new batch gets about {@code maxEntries} rows and deletions at most. */
  public CompactionFlow(Compaction plan, int maxEntries) {
    this.plan = plan;
    this.maxEntries = maxEntries;
  }

  @Override
  public Commit run(FlowContext flow) {
    Stage<PackParts.Copies> packing =
        flow.submit(
            "pack",
            PackParts.Copies.class,
            tasks(flow, plan.loose(), part -> PART_BYTES + part.size(), PackParts::new));
    List<List<AddChecks.Slice>> slices =
        plan.unchecked().stream().map(old -> slices(old.batch())).toList();
    Stage<AddChecks.Written> checking =
        flow.submit(
            "add-checks",
            AddChecks.Written.class,
            tasks(
                flow,
                slices.stream().flatMap(List::stream).toList(),
                slice -> PART_BYTES + ENTRY_BYTES * slice.entries(),
                AddChecks::new));
    List<List<SnapshotPart.Piece>> live =
        DeadRowResolver.byBatch(flow, new Snapshot(plan.batches()));
    List<List<MergeBatches.Output>> outputs =
        plan.merges().stream().map(merge -> outputs(merge, live)).toList();
    Stage<MergeBatches.Written> merging =
        flow.submit(
            "merge",
            MergeBatches.Written.class,
            tasks(
                flow,
                outputs.stream().flatMap(List::stream).toList(),
                output -> 2 * PART_BYTES + ENTRY_BYTES * output.entries(),
                MergeBatches::new));
    List<Stage.Accepted<MergeBatches.Written>> written = merging.await();
    List<Stage.Accepted<PackParts.Copies>> packed = packing.await();
    List<Stage.Accepted<AddChecks.Written>> checked = checking.await();
    return new Commit(
        new Compaction.Result(merged(outputs, written), moved(packed), reindexed(slices, checked)),
        Stream.of(written, packed, checked)
            .flatMap(List::stream)
            .flatMap(task -> task.files().stream())
            .toList());
  }

  /**
   * Cuts a merge into new batches: slices of the deletions, and from the last of those on, runs of
   * live rows. No deletion follows a row, since an unchecked one may have the row's hash.
   */
  private List<MergeBatches.Output> outputs(
      Compaction.Merge merge, List<List<SnapshotPart.Piece>> live) {
    List<Batch> inputs = merge.inputs().stream().map(plan.batches()::get).toList();
    List<List<SnapshotPart.Piece>> runs =
        FileShares.runsOf(
            merge.inputs().stream().flatMap(input -> live.get(input).stream()).toList(),
            SnapshotPart.Piece::rows,
            maxEntries);
    long deletions = merge.keepsDeletions() ? inputs.stream().mapToLong(Batch::deletions).sum() : 0;
    int slices = (int) Math.max(1, Math.ceilDiv(deletions, maxEntries));
    int reader =
        Batch.oldestReader(
            merge.inputs().stream()
                .filter(input -> !live.get(input).isEmpty())
                .map(plan.batches()::get));
    Set<Part> dumped =
        inputs.stream()
            .flatMap(input -> input.segments().stream().limit(input.dumpSegments()))
            .map(Segment::part)
            .collect(Collectors.toSet());
    List<MergeBatches.Output> outputs = new ArrayList<>();
    for (int i = 0, run = 1 - slices; i < slices || run < runs.size(); i++, run++) {
      SnapshotPart rows =
          new SnapshotPart(run >= 0 && run < runs.size() ? runs.get(run) : List.of());
      boolean deletes = deletions > 0 && i < slices;
      outputs.add(
          new MergeBatches.Output(
              like(inputs, i == 0).withMarcReader(reader),
              rows,
              (int)
                  rows.pieces().stream()
                      .takeWhile(piece -> dumped.contains(piece.segment().part()))
                      .count(),
              deletes ? deletions(merge, HashRange.slice(i, slices)) : null,
              (int) (rows.rows() + (deletes ? deletions / slices : 0)),
              i == 0 ? ends(inputs) : List.of(),
              BinaryIds.lengths(inputs.stream(), inputs.getFirst().source())));
    }
    return outputs;
  }

  /** Once a source has had a dump, only the ends of that dump's files count. */
  private static List<FileEnds> ends(List<Batch> inputs) {
    return (inputs.getFirst().replaces() ? inputs.subList(0, 1) : inputs)
        .stream().map(Batch::fileEnds).toList();
  }

  /** A field stays known although its last row is gone, or job files that name it would break. */
  private static Batch like(List<Batch> inputs, boolean isFirst) {
    Map<String, Long> fields = new LinkedHashMap<>();
    new Snapshot(inputs).fields().forEach(field -> fields.put(field, 0L));
    IdRange ids =
        inputs.stream().map(Batch::ids).filter(Objects::nonNull).reduce(IdRange::span).orElse(null);
    Batch first = inputs.getFirst();
    return new Batch(
            first.source(),
            isFirst && first.replaces(),
            List.of(),
            List.of(),
            ids,
            0,
            fields,
            0,
            0,
            0)
        .withNotes(null, isFirst ? first.dump() : null);
  }

  private MergeBatches.Deletions deletions(Compaction.Merge merge, HashRange range) {
    List<Integer> all =
        Stream.concat(merge.inputs().stream(), merge.between().stream()).sorted().toList();
    Batch input = plan.batches().get(merge.inputs().getFirst());
    List<Batch> batches = all.stream().map(plan.batches()::get).toList();
    return new MergeBatches.Deletions(
        merge.earlier().stream().map(range::filesOf).toList(),
        batches.stream().map(batch -> range.filesOf(batch.index())).toList(),
        batches.stream().map(batch -> Objects.equals(batch.source(), input.source())).toList(),
        range);
  }

  private List<Compaction.Merged> merged(
      List<List<MergeBatches.Output>> outputs, List<Stage.Accepted<MergeBatches.Written>> tasks) {
    List<Batch> batches = new ArrayList<>();
    for (Stage.Accepted<MergeBatches.Written> task : tasks) {
      for (Batch batch : task.summary().batches()) {
        batches.add(batch.withParts(part -> Packer.locate(part.file(), task.files()).bare()));
      }
    }
    List<Compaction.Merged> merged = new ArrayList<>();
    for (int merge = 0, first = 0; merge < outputs.size(); merge++) {
      int end = first + outputs.get(merge).size();
      merged.add(
          new Compaction.Merged(plan.merges().get(merge).names(), batches.subList(first, end)));
      first = end;
    }
    return merged;
  }

  private List<Compaction.Moved> moved(List<Stage.Accepted<PackParts.Copies>> tasks) {
    Iterator<Part> loose = plan.loose().iterator();
    List<Compaction.Moved> moved = new ArrayList<>();
    for (Stage.Accepted<PackParts.Copies> task : tasks) {
      for (FileRef standIn : task.summary().standIns()) {
        moved.add(
            new Compaction.Moved(loose.next().bare(), Packer.locate(standIn, task.files()).bare()));
      }
    }
    return moved;
  }

  private List<AddChecks.Slice> slices(Batch batch) {
    int count = Math.ceilDiv(batch.rows() + batch.deletions(), maxEntries);
    return IntStream.range(0, count).mapToObj(i -> new AddChecks.Slice(batch, i, count)).toList();
  }

  private List<Compaction.Reindexed> reindexed(
      List<List<AddChecks.Slice>> slices, List<Stage.Accepted<AddChecks.Written>> tasks) {
    Deque<List<IndexFile>> written = new ArrayDeque<>();
    for (Stage.Accepted<AddChecks.Written> task : tasks) {
      for (List<IndexFile> slice : task.summary().indexes()) {
        written.add(
            slice.stream()
                .map(file -> file.at(Packer.locate(file.file(), task.files()).bare()))
                .toList());
      }
    }
    List<Compaction.Reindexed> reindexed = new ArrayList<>();
    for (int batch = 0; batch < slices.size(); batch++) {
      List<IndexFile> index = new ArrayList<>();
      slices.get(batch).forEach(_ -> index.addAll(written.remove()));
      reindexed.add(new Compaction.Reindexed(plan.unchecked().get(batch).name(), index));
    }
    return reindexed;
  }

  private static <T, S> List<Task<S>> tasks(
      FlowContext flow, List<T> items, ToLongFunction<T> bytes, Function<List<T>, Work<S>> work) {
    Placement placement = new Placement(flow.workers(), items.stream().mapToLong(bytes).sum());
    List<Task<S>> tasks = new ArrayList<>();
    for (List<T> some : FileShares.runsOf(items, bytes, TASK_BYTES)) {
      long weight = some.stream().mapToLong(bytes).sum();
      String worker = placement.assign(List.of(), weight).id();
      tasks.add(new Task<>(work.apply(some), List.of(), worker, 0, weight * NANOS_PER_BYTE));
    }
    return tasks;
  }
}
