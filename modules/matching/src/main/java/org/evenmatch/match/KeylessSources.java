package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.analysis.AnyKeyWork;
import org.evenmatch.analysis.RecordStatistics;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.read.DeadRowResolver;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/** Finds the sources, and the batches without one, that have live records but no key. */
final class KeylessSources {
  private static final int NAMED = 20;
  static final String SOURCE = "source '";
  private static final double NANOS_PER_RECORD = 1000;
  private static final FileShares.Limits TASK_ROWS = new FileShares.Limits(1 << 16, 1 << 18);

  /** A source's or a batch's live rows, with the smallest segment first. */
  private record Group(String name, SnapshotPart part) {
    Segment first() {
      return part.pieces().getFirst().segment();
    }
  }

  private KeylessSources() {}

  /** From what a full job's keys stage has seen. */
  static AnalysisReport.Keyless of(Snapshot snapshot, JobPlan plan, long records) {
    Map<String, String> names = namesBySegment(snapshot);
    Set<String> keyless = new HashSet<>();
    Set<String> keyed = new HashSet<>();
    for (int part = 0; part < plan.parts().size(); part++) {
      BitSet pieces = BitSet.valueOf(plan.round().sent().get(part).summary().keyedPieces());
      List<SnapshotPart.Piece> all = ((PassInput.Scan) plan.parts().get(part)).part().pieces();
      for (int piece = 0; piece < all.size(); piece++) {
        (pieces.get(piece) ? keyed : keyless).add(nameOf(all.get(piece), names));
      }
    }
    keyless.removeAll(keyed);
    return listed(keyless, records);
  }

  /**
   * Those of a later job. It reads only groups that may have lost their last key, and that are
   * small enough for all their records to lack one. Mostly there are none.
   *
   * @param records of the whole snapshot
   * @param cameKeyed whether every version that came has a key
   */
  static AnalysisReport.Keyless after(
      FlowContext flow,
      AnalysisReport.Keyless before,
      RecordStatistics records,
      boolean cameKeyed,
      Snapshot snapshot,
      SnapshotChanges changes) {
    if (records.keyless() == 0) {
      return listed(Set.of(), 0);
    }
    KeylessSuspects suspects = new KeylessSuspects(snapshot, before, cameKeyed, changes);
    Set<String> keyless = new HashSet<>(suspects.stillKeyless());
    BitSet open = KeyWitnesses.unproved(flow, snapshot.batches(), suspects.batches(records));
    List<Group> unknown = settle(flow, snapshot, open);
    if (!unknown.isEmpty()) {
      read(flow, unknown, keyless);
    }
    return listed(keyless, records.keyless());
  }

  /** The groups of some batches. Only later batches can end their rows. */
  private static List<Group> settle(FlowContext flow, Snapshot snapshot, BitSet wanted) {
    List<Batch> all = snapshot.batches();
    List<IdRange> ranges =
        wanted.stream().mapToObj(all::get).map(Batch::ids).filter(Objects::nonNull).toList();
    if (ranges.isEmpty()) {
      return List.of();
    }
    int[] needed =
        IntStream.range(wanted.nextSetBit(0), all.size())
            .filter(at -> wanted.get(at) || ranges.stream().anyMatch(all.get(at)::affects))
            .toArray();
    List<List<SnapshotPart.Piece>> live =
        DeadRowResolver.byBatch(
            new PrefixedFlowContext(flow, "keyless"),
            new Snapshot(Arrays.stream(needed).mapToObj(all::get).toList()));
    Map<String, List<SnapshotPart.Piece>> byName = new TreeMap<>();
    for (int at = 0; at < needed.length; at++) {
      if (wanted.get(needed[at]) && !live.get(at).isEmpty()) {
        byName
            .computeIfAbsent(nameOf(snapshot, needed[at]), _ -> new ArrayList<>())
            .addAll(live.get(at));
      }
    }
    byName
        .values()
        .forEach(pieces -> pieces.sort(Comparator.comparingInt(piece -> piece.segment().rows())));
    return byName.entrySet().stream()
        .map(group -> new Group(group.getKey(), new SnapshotPart(group.getValue())))
        .toList();
  }

  private static void read(FlowContext flow, List<Group> groups, Set<String> keyless) {
    String name = PassInput.CHANGE_PREFIX + "keyless";
    List<FileShares.Share<Group>> shares =
        FileShares.plan(
            flow,
            name,
            groups,
            group -> group.first().file(),
            group -> group.first().rows(),
            TASK_ROWS);
    List<Task<AnyKeyWork.Summary>> tasks = new ArrayList<>();
    for (FileShares.Share<Group> share : shares) {
      AnyKeyWork work = new AnyKeyWork(share.items().stream().map(Group::part).toList());
      double rows = share.items().stream().mapToDouble(group -> group.first().rows()).sum();
      tasks.add(new Task<>(work, List.of(), share.worker(), 0, NANOS_PER_RECORD * rows));
    }
    List<Stage.Accepted<AnyKeyWork.Summary>> done =
        flow.submit(name, AnyKeyWork.Summary.class, tasks).await();
    for (int task = 0; task < done.size(); task++) {
      boolean[] keyed = done.get(task).summary().keyed();
      for (int group = 0; group < keyed.length; group++) {
        if (!keyed[group]) {
          keyless.add(shares.get(task).items().get(group).name);
        }
      }
    }
  }

  private static Map<String, String> namesBySegment(Snapshot snapshot) {
    Map<String, String> names = new HashMap<>();
    for (int number = 0; number < snapshot.batches().size(); number++) {
      String name = nameOf(snapshot, number);
      for (Segment segment : snapshot.batches().get(number).segments()) {
        names.put(RowReader.nameOf(segment), name);
      }
    }
    return names;
  }

  private static String nameOf(SnapshotPart.Piece piece, Map<String, String> names) {
    return Objects.requireNonNull(names.get(RowReader.nameOf(piece.segment())));
  }

  private static String nameOf(Snapshot snapshot, int batch) {
    String source = snapshot.batches().get(batch).source();
    return source != null
        ? nameOf(source)
        : "batch " + (batch + 1) + " of " + snapshot.batches().size();
  }

  static String nameOf(String source) {
    return SOURCE + source + "'";
  }

  private static AnalysisReport.Keyless listed(Set<String> keyless, long records) {
    return new AnalysisReport.Keyless(
        keyless.size(), keyless.stream().sorted().limit(NAMED).toList(), records);
  }
}
