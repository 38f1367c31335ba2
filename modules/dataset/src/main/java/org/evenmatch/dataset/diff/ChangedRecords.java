package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * Copies of the versions that went and came between two snapshots, at a cost of the change. Only
 * the batches since the earlier snapshot are read, and their ids are looked up there. The same goes
 * for the {@link MovedRows} of a dump or an undo. Large changes are left to a {@link SnapshotDiff}.
 *
 * @param records those that were added, changed or deleted, each once
 * @param batches all that only one of the snapshots has, and perhaps others of their sources
 */
public record ChangedRecords(
    List<SnapshotPart.Piece> went,
    List<SnapshotPart.Piece> came,
    long records,
    SnapshotChanges batches) {
  /** More new entries among the same ids are cheaper to compare with whole segments. */
  private static final int MOST_LOOKED_UP = RecordChunk.MAX_ROWS;

  private static final int MOST_PER_TASK = 4096;
  private static final int JOINED_ENTRIES = 256;
  private static final double LEAST_TASK_NANOS = 15e6;
  private static final double MOST_TASK_NANOS = 5e8;
  private static final double NANOS_PER_ENTRY = 20_000;
  private static final double NANOS_PER_BATCH = 100_000;

  /**
   * Finds the earlier records through the indexes of their batches.
   *
   * @param name the prefix of its stages and decisions
   * @param fields those that count, and that the copies have; null for every column
   */
  public static ChangedRecords of(
      FlowContext flow,
      String name,
      Snapshot earlier,
      SnapshotChanges changes,
      @Nullable Set<String> fields) {
    return upTo(flow, name, earlier, changes, fields, null, Long.MAX_VALUE).orElseThrow();
  }

  /**
   * The same, but empty if more records have changed.
   *
   * @param rows a quicker way to the earlier records, if there is one
   */
  public static Optional<ChangedRecords> upTo(
      FlowContext flow,
      String name,
      Snapshot earlier,
      SnapshotChanges changes,
      @Nullable Set<String> fields,
      @Nullable EarlierRows rows,
      long mostRecords) {
    SnapshotChanges least = ChangedBatches.narrow(changes);
    List<CompareAppended.Group> small = new ArrayList<>();
    List<Batch> large = new ArrayList<>();
    for (List<Batch> group : ChangedBatches.byRange(least.appended().batches())) {
      List<Batch> below = rows == null ? affecting(earlier, List.of(group)) : List.of();
      if (entries(group) <= MOST_LOOKED_UP && BatchRows.suit(group) && BatchRows.suit(below)) {
        small.add(new CompareAppended.Group(group, rows != null ? rows : new BatchRows(below)));
      } else {
        large.addAll(group);
      }
    }
    Sides rewritten = new Sides(name, least.before(), least.after());
    if (rows != null) {
      small = new ArrayList<>(together(small, rows));
      List<RewrittenRange> few = RewrittenRange.ifFew(least).orElse(null);
      if (few != null) {
        for (RewrittenRange range : few) {
          small.add(
              new CompareAppended.Group(range.after(), range.earlierRows(rows), range.before()));
        }
        rewritten = new Sides(name, new Snapshot(List.of()), new Snapshot(List.of()));
      }
    }
    FlowContext own = new PrefixedFlowContext(flow, name);
    Stage<CompareAppended.Found> lookedUp = lookUp(own, small, DiffFields.of(fields));
    List<Batch> below = affecting(earlier, ChangedBatches.byRange(large));
    Snapshot grown = new Snapshot(Stream.concat(below.stream(), large.stream()).toList());
    List<SnapshotPart.Piece> went = new ArrayList<>();
    List<SnapshotPart.Piece> came = new ArrayList<>();
    long records = 0;
    for (Stage.Accepted<CompareAppended.Found> task : lookedUp.await()) {
      task.summary().went().forEach(copy -> went.add(SnapshotDiff.located(copy, task.files())));
      task.summary().came().forEach(copy -> came.add(SnapshotDiff.located(copy, task.files())));
      records += task.summary().changed();
    }
    for (Sides sides : List.of(rewritten, new Sides(name + "-loads", new Snapshot(below), grown))) {
      SnapshotDiff diff =
          SnapshotDiff.upTo(
                  flow, sides.name, sides.before, sides.after, fields, mostRecords - records)
              .orElse(null);
      if (diff == null) {
        return Optional.empty();
      }
      went.addAll(diff.changes().went);
      came.addAll(diff.changes().came);
      records += diff.changedRecords();
    }
    return Optional.of(new ChangedRecords(went, came, records, least));
  }

  /** Groups share no id, so those with the same way to their earlier records can share look-ups. */
  private static List<CompareAppended.Group> together(
      List<CompareAppended.Group> groups, EarlierRows rows) {
    return FileShares.runsOf(groups, group -> entries(group.batches()), JOINED_ENTRIES).stream()
        .map(run -> run.stream().flatMap(group -> group.batches().stream()).toList())
        .map(batches -> new CompareAppended.Group(batches, rows))
        .toList();
  }

  private record Sides(String name, Snapshot before, Snapshot after) {}

  /** The batches that may add or end a record of some groups. */
  private static List<Batch> affecting(Snapshot snapshot, List<List<Batch>> groups) {
    List<IdRange> ranges =
        groups.stream()
            .map(group -> group.stream().map(Batch::ids).reduce(IdRange::span).orElseThrow())
            .toList();
    return ranges.isEmpty()
        ? List.of()
        : snapshot.batches().stream()
            .filter(batch -> ranges.stream().anyMatch(batch::affects))
            .toList();
  }

  private static Stage<CompareAppended.Found> lookUp(
      FlowContext flow, List<CompareAppended.Group> groups, DiffFields fields) {
    double total = groups.stream().mapToDouble(group -> nanos(group, 1)).sum();
    flow.expect(total);
    double each =
        flow.decide(
            "task-nanos",
            Double.class,
            () ->
                Math.clamp(
                    total / Placement.threads(flow.workers()), LEAST_TASK_NANOS, MOST_TASK_NANOS));
    Placement placement = new Placement(flow.workers(), (long) total);
    List<Task<CompareAppended.Found>> tasks = new ArrayList<>();
    ObjIntConsumer<List<CompareAppended.Group>> add =
        (run, slices) -> {
          double nanos = run.stream().mapToDouble(group -> nanos(group, slices)).sum();
          for (int slice = 0; slice < slices; slice++) {
            String worker = placement.assign(List.of(), (long) nanos).id();
            CompareAppended work = new CompareAppended(run, slice, slices, fields);
            tasks.add(new Task<>(work, List.of(), worker, 0, nanos));
          }
        };
    List<CompareAppended.Group> light = new ArrayList<>();
    for (CompareAppended.Group group : groups) {
      int slices = slices(group, each);
      if (slices > 1) {
        add.accept(List.of(group), slices);
      } else {
        light.add(group);
      }
    }
    FileShares.runsOf(light, group -> (long) nanos(group, 1), (long) each)
        .forEach(run -> add.accept(run, 1));
    return flow.submit("look-up", CompareAppended.Found.class, tasks);
  }

  /** Slices that would each read all earlier segments again gain nothing. */
  private static int slices(CompareAppended.Group group, double taskNanos) {
    long entries = entries(group);
    int least = (int) Math.ceilDiv(entries, MOST_PER_TASK);
    long most = group.replaced() == null ? entries : RewrittenRange.MOST_SLICES;
    int wanted = (int) Math.min(most, (long) (nanos(group, 1) / taskNanos));
    return wanted > least && 3 * nanos(group, wanted) < 2 * nanos(group, 1) ? wanted : least;
  }

  /** The time for one of so many slices. */
  private static double nanos(CompareAppended.Group group, int slices) {
    long entries = Math.ceilDiv(entries(group), slices);
    RewrittenRange range = group.rewritten();
    return group.earlier().nanos(entries)
        + (range == null ? 0 : range.nanos() / slices)
        + NANOS_PER_ENTRY * entries
        + NANOS_PER_BATCH * group.batches().size();
  }

  private static long entries(CompareAppended.Group group) {
    RewrittenRange range = group.rewritten();
    return range == null ? entries(group.batches()) : 1 + range.versions() / 2;
  }

  private static long entries(List<Batch> batches) {
    return batches.stream().mapToLong(batch -> (long) batch.rows() + batch.deletions()).sum();
  }
}
