package org.evenmatch.dataset.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Finds a snapshot's dead rows. Only batches whose id ranges overlap can share an id, so each such
 * group is settled alone: small groups several to a task, a large one by slices of the hash range
 * and then by runs of segments.
 */
public final class DeadRowResolver {
  private static final long MIN_TASK_ENTRIES = 200_000;
  private static final long MAX_TASK_ENTRIES = 8_000_000;

  /** A slice reads from every batch of its group, so it takes at least this many from each. */
  private static final long MIN_READ_ENTRIES = 2_000;

  private static final int MAX_TASK_BATCHES = 256;
  private static final int GATHERED_SEGMENTS = 128;
  private static final double NANOS_PER_ENTRY = 50;

  /** Groups of batch numbers that the same tasks settle. Only a lone group has several slices. */
  private record Bundle(List<List<Integer>> groups, int slices, long entries) {}

  private final FlowContext flow;
  private final List<Batch> batches;
  private final List<ReplacedSources> replaced;
  private final List<SnapshotPart.Piece> pieces = new ArrayList<>();
  private final int[] firstPiece;

  private DeadRowResolver(FlowContext flow, List<Snapshot> snapshots) {
    this.flow = flow;
    this.batches = snapshots.stream().flatMap(each -> each.batches().stream()).toList();
    this.replaced =
        snapshots.stream().flatMap(each -> ReplacedSources.of(each.batches()).stream()).toList();

    this.firstPiece = new int[batches.size() + 1];
    for (int i = 0; i < batches.size(); i++) {
      pieces.addAll(batches.get(i).pieces());
      firstPiece[i + 1] = pieces.size();
    }
  }

  /** Every segment that has live rows, with its dead ones. */
  public static List<SnapshotPart.Piece> settle(FlowContext flow, Snapshot snapshot) {
    return settleEach(flow, List.of(snapshot)).getFirst();
  }

  /** The same for several snapshots, which share the stages. */
  public static List<List<SnapshotPart.Piece>> settleEach(
      FlowContext flow, List<Snapshot> snapshots) {
    return resolve(flow, snapshots).stream()
        .map(batches -> batches.stream().flatMap(List::stream).toList())
        .toList();
  }

  /** The same for each batch of one snapshot. */
  public static List<List<SnapshotPart.Piece>> byBatch(FlowContext flow, Snapshot snapshot) {
    return resolve(flow, List.of(snapshot)).getFirst();
  }

  private static List<List<List<SnapshotPart.Piece>>> resolve(
      FlowContext flow, List<Snapshot> snapshots) {
    DeadRowResolver resolver = new DeadRowResolver(flow, snapshots);
    int[] starts = new int[snapshots.size() + 1];
    List<List<Integer>> groups = new ArrayList<>();
    for (int i = 0; i < snapshots.size(); i++) {
      starts[i + 1] = starts[i] + snapshots.get(i).batches().size();
      groups.addAll(resolver.groups(starts[i], starts[i + 1]));
    }
    if (!groups.isEmpty()) {
      resolver.run(resolver.bundle(groups));
    }
    return IntStream.range(0, snapshots.size())
        .mapToObj(
            i -> IntStream.range(starts[i], starts[i + 1]).mapToObj(resolver::livePieces).toList())
        .toList();
  }

  private List<SnapshotPart.Piece> livePieces(int batch) {
    return pieces.subList(firstPiece[batch], firstPiece[batch + 1]).stream()
        .filter(piece -> piece.rows() > 0)
        .toList();
  }

  /** The groups of overlapping batches that may have dead rows, each from oldest to latest. */
  private List<List<Integer>> groups(int firstBatch, int endBatch) {
    List<Integer> byFirstId =
        IntStream.range(firstBatch, endBatch)
            .filter(i -> batches.get(i).ids() != null)
            .boxed()
            .sorted(Comparator.comparing(i -> ids(i).first(), Arrays::compareUnsigned))
            .toList();
    List<List<Integer>> groups = new ArrayList<>();
    IdRange span = null;
    for (int batch : byFirstId) {
      if (span == null || !span.overlaps(ids(batch))) {
        groups.add(new ArrayList<>());
        span = ids(batch);
      }
      span = span.span(ids(batch));
      groups.getLast().add(batch);
    }
    groups.forEach(Collections::sort);
    groups.removeIf(
        group ->
            group.size() == 1
                && batches.get(group.getFirst()).displaced() == 0
                && !replaced.get(group.getFirst()).any());
    return groups;
  }

  private List<Bundle> bundle(List<List<Integer>> groups) {
    long total = groups.stream().mapToLong(this::entries).sum();
    long target =
        flow.decide(
            "settle-task-entries",
            Long.class,
            () ->
                Math.clamp(
                    total / Placement.threads(flow.workers()), MIN_TASK_ENTRIES, MAX_TASK_ENTRIES));
    List<Bundle> bundles = new ArrayList<>();
    List<List<Integer>> open = new ArrayList<>();
    long openEntries = 0;
    int openBatches = 0;
    for (List<Integer> group : groups) {
      long entries = entries(group);
      long perSlice = Math.clamp(group.size() * MIN_READ_ENTRIES, target, MAX_TASK_ENTRIES);
      if (entries > perSlice) {
        bundles.add(new Bundle(List.of(group), (int) Math.ceilDiv(entries, perSlice), entries));
        continue;
      }
      if (!open.isEmpty() && (openEntries + entries > target || openBatches >= MAX_TASK_BATCHES)) {
        bundles.add(new Bundle(open, 1, openEntries));
        open = new ArrayList<>();
        openEntries = 0;
        openBatches = 0;
      }
      open.add(group);
      openEntries += entries;
      openBatches += group.size();
    }
    if (!open.isEmpty()) {
      bundles.add(new Bundle(open, 1, openEntries));
    }
    return bundles;
  }

  private void run(List<Bundle> bundles) {
    Placement placement =
        new Placement(flow.workers(), bundles.stream().mapToLong(Bundle::entries).sum());
    List<Task<DeadCounts>> finds = new ArrayList<>();
    for (Bundle bundle : bundles) {
      for (int slice = 0; slice < bundle.slices(); slice++) {
        finds.add(findTask(bundle, slice, placement));
      }
    }
    Iterator<Stage.Accepted<DeadCounts>> found =
        flow.submit("settle", DeadCounts.class, finds).await().iterator();
    List<Task<DeadCounts>> gathers = new ArrayList<>();
    List<int[]> gathered = new ArrayList<>();
    List<FlowContext.Worker> workers = flow.workers();
    for (Bundle bundle : bundles) {
      int[] slots =
          bundle.groups().stream()
              .flatMap(List::stream)
              .flatMapToInt(batch -> IntStream.range(firstPiece[batch], firstPiece[batch + 1]))
              .toArray();
      if (bundle.slices() == 1) {
        apply(found.next(), slots);
        continue;
      }
      List<FileRef> files = new ArrayList<>();
      for (int slice = 0; slice < bundle.slices(); slice++) {
        files.addAll(found.next().files());
      }
      for (int first = 0; !files.isEmpty() && first < slots.length; first += GATHERED_SEGMENTS) {
        int end = Math.min(slots.length, first + GATHERED_SEGMENTS);
        String worker = workers.get(gathers.size() % workers.size()).id();
        gathers.add(
            new Task<>(
                new GatherDeadRows(files, first, end - first),
                List.of(),
                worker,
                0,
                files.size() * 1e6));
        gathered.add(Arrays.copyOfRange(slots, first, end));
      }
    }
    if (!gathers.isEmpty()) {
      List<Stage.Accepted<DeadCounts>> accepted =
          flow.submit("settle-gather", DeadCounts.class, gathers).await();
      for (int i = 0; i < accepted.size(); i++) {
        apply(accepted.get(i), gathered.get(i));
      }
    }
  }

  private Task<DeadCounts> findTask(Bundle bundle, int slice, Placement placement) {
    List<List<FindDeadRows.Member>> groups =
        bundle.groups().stream()
            .map(
                group ->
                    group.stream()
                        .map(
                            i ->
                                FindDeadRows.Member.of(
                                    batches.get(i), replaced.get(i), slice, bundle.slices()))
                        .toList())
            .toList();
    List<String> holders =
        groups.stream()
            .flatMap(List::stream)
            .flatMap(member -> member.index().stream())
            .max(Comparator.comparingInt(IndexFile::entries))
            .map(largest -> largest.file().holders())
            .orElse(List.of());
    long entries = bundle.entries() / bundle.slices();
    return new Task<>(
        new FindDeadRows(groups, slice, bundle.slices()),
        List.of(),
        placement.assign(holders, entries).id(),
        0,
        entries * NANOS_PER_ENTRY);
  }

  private void apply(Stage.Accepted<DeadCounts> accepted, int[] slots) {
    int[] dead = accepted.summary().rows();
    for (int slot = 0; slot < slots.length; slot++) {
      if (dead[slot] > 0) {
        Segment segment = pieces.get(slots[slot]).segment();
        DeadRows rows = new DeadRows(accepted.files().getFirst(), slot);
        pieces.set(slots[slot], new SnapshotPart.Piece(segment, segment.rows() - dead[slot], rows));
      }
    }
  }

  private long entries(List<Integer> group) {
    return group.stream()
        .map(batches::get)
        .mapToLong(batch -> batch.rows() + batch.deletions())
        .sum();
  }

  private IdRange ids(int batch) {
    return Objects.requireNonNull(batches.get(batch).ids());
  }
}
