package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.dataset.read.SegmentRows;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * The stored rows that a few appended entries end and bring, and a few {@link MovedRows}. Nothing
 * is copied or compared, so a record may go and come unchanged. The flow reads the new entries
 * itself, and so gives its tasks only those of the earlier index files that may hold their ids.
 *
 * @param rest the changes that are left to {@link ChangedRecords}, if any
 */
public record AppendedRows(
    List<SegmentRows> went, List<SegmentRows> came, @Nullable SnapshotChanges rest) {
  /** The flow holds their hashes, and may log the place of each. */
  private static final int MOST_ENTRIES = 65_536;

  private static final double LEAST_TASK_NANOS = 50e6;
  private static final int MOST_PER_PART = 4096;

  /** New batches that share no id with other groups, and the earlier batches that may. */
  private record Group(List<Batch> batches, List<Batch> below) {}

  /**
   * Runs at most one stage.
   *
   * @param name that of its stage
   */
  public static AppendedRows of(
      FlowContext flow, String name, Snapshot earlier, SnapshotChanges changes) {
    SnapshotChanges least = ChangedBatches.narrow(changes);
    List<Group> small = new ArrayList<>();
    List<Batch> large = new ArrayList<>();
    long left = MOST_ENTRIES;
    for (Group group : groups(earlier, least.appended())) {
      long entries =
          group.batches.stream().mapToLong(batch -> IndexFile.entriesOf(batch.index())).sum();
      if (entries <= left && BatchRows.suit(group.batches) && BatchRows.suit(group.below)) {
        small.add(group);
        left -= entries;
      } else {
        large.addAll(group.batches);
      }
    }
    FileSource indexes =
        new FetchedParts(
            flow.files(),
            small.stream()
                .flatMap(group -> group.batches.stream())
                .flatMap(batch -> batch.index().stream())
                .map(IndexFile::part)
                .toList());
    List<SegmentRows> came = new ArrayList<>();
    List<List<IdHash>> named =
        small.stream().map(group -> readEntries(indexes, group, came)).toList();
    Optional<List<RewrittenRange>> few = RewrittenRange.ifFew(least);
    List<SegmentRows> went = findEarlier(flow, name, small, named, few.orElse(List.of()), came);
    Snapshot none = new Snapshot(List.of());
    SnapshotChanges rest =
        few.isPresent()
            ? new SnapshotChanges(new Snapshot(large), none, none, null)
            : new SnapshotChanges(new Snapshot(large), least.before(), least.after(), null);
    return new AppendedRows(went, came, few.isPresent() && large.isEmpty() ? null : rest);
  }

  /** The groups' ranges rise and do not overlap, so each earlier batch takes one search. */
  private static List<Group> groups(Snapshot earlier, Snapshot appended) {
    List<Group> groups = new ArrayList<>();
    NavigableMap<byte[], Integer> byLast = new TreeMap<>(Arrays::compareUnsigned);
    List<IdRange> ranges = new ArrayList<>();
    for (List<Batch> batches : ChangedBatches.byRange(appended.batches())) {
      ranges.add(batches.stream().map(Batch::ids).reduce(IdRange::span).orElseThrow());
      byLast.put(ranges.getLast().last(), groups.size());
      groups.add(new Group(batches, new ArrayList<>()));
    }
    for (Batch batch : earlier.batches()) {
      IdRange reach = ChangedBatches.reach(batch);
      Map.Entry<byte[], Integer> first = reach == null ? null : byLast.ceilingEntry(reach.first());
      for (int at = first == null ? groups.size() : first.getValue();
          at < groups.size() && batch.affects(ranges.get(at));
          at++) {
        groups.get(at).below.add(batch);
      }
    }
    return groups;
  }

  /** Returns the ids that a group names, in order, and adds the rows that it leaves. */
  private static List<IdHash> readEntries(FileSource files, Group group, List<SegmentRows> came) {
    List<IdHash> ids = new ArrayList<>();
    RowSelection rows = new RowSelection(group.batches);
    IndexMerge.run(
        files,
        group.batches.stream().map(Batch::index).toList(),
        HashRange.ALL,
        (id, batch, position, latest) -> {
          if (latest) {
            ids.add(id);
            if (IndexFile.holdsRow(position)) {
              rows.add(batch, position);
            }
          }
        });
    came.addAll(rows.bySegment());
    return ids;
  }

  /** Returns the rows that went, and adds those that came in the rewritten ranges. */
  private static List<SegmentRows> findEarlier(
      FlowContext flow,
      String name,
      List<Group> groups,
      List<List<IdHash>> named,
      List<RewrittenRange> ranges,
      List<SegmentRows> came) {
    List<List<Batch>> met =
        IntStream.range(0, groups.size())
            .mapToObj(at -> FindEarlierRows.Part.meeting(named.get(at), groups.get(at).below))
            .toList();
    double total =
        IntStream.range(0, groups.size())
                .mapToDouble(at -> nanos(met.get(at), named.get(at).size()))
                .sum()
            + ranges.stream().mapToDouble(RewrittenRange::nanos).sum();
    if (total == 0 && ranges.isEmpty()) {
      return List.of();
    }
    flow.expect(total);
    double each =
        flow.decide(
            name + "-nanos",
            Double.class,
            () -> Math.max(total / Placement.threads(flow.workers()), LEAST_TASK_NANOS));
    List<FindEarlierRows.Part> parts = new ArrayList<>();
    for (int at = 0; at < groups.size(); at++) {
      List<IdHash> ids = named.get(at);
      // Each part reads the small indexes again.
      double divisible = nanos(met.get(at), ids.size()) - nanos(met.get(at), 1);
      int size =
          Math.clamp(Math.ceilDiv(ids.size(), 1 + (long) (divisible / each)), 1, MOST_PER_PART);
      for (int first = 0; first < ids.size(); first += size) {
        parts.add(
            FindEarlierRows.Part.of(
                at, ids.subList(first, Math.min(ids.size(), first + size)), groups.get(at).below));
      }
    }
    ToLongFunction<FindEarlierRows.Part> cost =
        part -> (long) nanos(met.get(part.group()), part.ids().size());
    Placement placement = new Placement(flow.workers(), (long) total);
    List<Task<FindEarlierRows.Found>> tasks = new ArrayList<>();
    for (List<FindEarlierRows.Part> run : FileShares.runsOf(parts, cost, (long) each)) {
      long nanos = run.stream().mapToLong(cost).sum();
      tasks.add(
          new Task<>(
              new FindEarlierRows(run),
              List.of(),
              placement.assign(List.of(), nanos).id(),
              0,
              nanos));
    }
    List<RowSelection> found = new ArrayList<>();
    groups.forEach(group -> found.add(new RowSelection(group.below)));
    for (RewrittenRange range : ranges) {
      found.add(new RowSelection(range.before()));
      found.add(new RowSelection(range.after()));
    }
    tasks.addAll(FindMovedRows.tasks(ranges, groups.size(), each, placement));
    for (Stage.Accepted<FindEarlierRows.Found> task :
        flow.submit(name, FindEarlierRows.Found.class, tasks).await()) {
      int[] rows = task.summary().rows();
      for (int at = 0; at < rows.length; at += 3) {
        found.get(rows[at]).add(rows[at + 1], rows[at + 2]);
      }
    }
    List<SegmentRows> went = new ArrayList<>();
    for (int at = 0; at < found.size(); at++) {
      boolean isLater = at >= groups.size() && (at - groups.size()) % 2 == 1;
      (isLater ? came : went).addAll(found.get(at).bySegment());
    }
    return went;
  }

  private static double nanos(List<Batch> batches, int ids) {
    return FindEarlierRows.NANOS_PER_SEARCH
        * batches.stream().mapToLong(batch -> FindEarlierRows.probes(batch, ids)).sum();
  }
}
