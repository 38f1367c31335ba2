package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.ChangedKeyWork;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.LiveVersions;
import org.evenmatch.analysis.LookUpWork;
import org.evenmatch.analysis.PartnerWork;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.dataset.read.Placement;
import org.evenmatch.plan.Bundles;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * The two stages that look the changed records up in the parent's table of keys. They find the
 * records that share a key with one, and the numbers of the versions that went.
 */
final class Partners {
  private static final int VERSIONS_PER_SHARD = 2048;
  private static final int LEAST_PER_SHARD = 128;
  private static final int HITS_PER_TASK = 8192;
  private static final int LEAST_HITS_PER_TASK = 512;
  private static final int LEAST_RANGES = 64;
  private static final int TASKS_PER_THREAD = 4;
  private static final int MOST_RANGES = 1024;
  private static final double NANOS_PER_RECORD = 5000;
  private static final double NANOS_PER_QUESTION = 20_000;
  static final double NANOS_PER_HIT = 30_000;

  /** A smaller block spares too few rows, and a larger one's members would take too much heap. */
  private static final int LEAST_COVER = 64;

  private static final int MOST_COVER = 1 << 20;

  /** The hits in some adjacent ranges of version numbers. */
  record Share(LiveVersions parent, Input hits, long count, String worker)
      implements PassInput.Source {
    @Override
    public ChangeKind kind() {
      return ChangeKind.UNCHANGED;
    }

    @Override
    public Task<KeyWork.Summary> task(int number, String layout) {
      PartnerWork work =
          new PartnerWork(parent, hits.firstPartition(), hits.endPartition(), number, layout);
      return new Task<>(work, List.of(hits), worker, 0, NANOS_PER_HIT * count);
    }
  }

  private final FlowContext flow;
  private final PlanResources resources;
  private final JobTables tables;
  private final LiveVersions parent;
  private final long versionsEach;
  private final long postings;
  private final Stage<LookUpWork.Summary> lookUps;

  /** The members of the stored blocks that have a changed one. */
  private long storedMembers;

  private long pairs;

  /** For each range of version numbers. */
  private final long[] hits;

  /**
   * Runs both stages.
   *
   * @param sizes see {@link StoredAnalysis#storedSizes}
   */
  Partners(
      FlowContext flow,
      PlanResources resources,
      JobTables tables,
      LiveVersions parent,
      List<PassInput.Scan> changed,
      ChangeScope scope,
      int[] sizes) {
    this.flow = flow;
    this.resources = resources;
    this.tables = tables;
    this.parent = parent;
    int mostTasks = TASKS_PER_THREAD * resources.threads();
    long versions = changed.stream().mapToLong(scan -> scan.part().rows()).sum();
    long each = Math.clamp(versions / resources.threads(), LEAST_PER_SHARD, VERSIONS_PER_SHARD);
    ShardRange shards = new ShardRange(0, Math.clamp(Math.ceilDiv(versions, each), 1, mostTasks));
    hits = new long[Math.clamp(mostTasks, LEAST_RANGES, MOST_RANGES)];
    versionsEach = tables.nextNumber() / hits.length + 1;
    Stage<ChangedKeyWork.Summary> asking = ask(changed, scope, sizes, shards);
    List<ChangedKeyWork.Summary> asked =
        asking.await().stream().map(Stage.Accepted::summary).toList();
    postings = asked.stream().mapToLong(ChangedKeyWork.Summary::postings).sum();
    long questions = asked.stream().mapToLong(ChangedKeyWork.Summary::sent).sum();
    lookUps = lookUp(asking, shards, questions);
    for (int number = 0; number < sizes.length; number++) {
      int block = number;
      long members = asked.stream().mapToLong(task -> task.members()[block]).sum();
      storedMembers += members > 0 ? sizes[number] : 0;
      pairs += members * sizes[number] + BlockTotals.pairsOf(members);
    }
    long answered = 0;
    for (Stage.Accepted<LookUpWork.Summary> task : lookUps.await()) {
      pairs += task.summary().pairs();
      answered += task.summary().questions();
      Arrays.setAll(hits, range -> hits[range] + task.summary().hits()[range]);
    }
    CoverageCheck.requireEqual("keys that were looked up", questions, answered);
    flow.release(asking);
  }

  /** How often a record was found. One may be found under several keys. */
  long hits() {
    return Arrays.stream(hits).sum();
  }

  /** The round scores no more. */
  long pairsAtMost() {
    return pairs;
  }

  long storedMembers() {
    return storedMembers;
  }

  /** The rows that the changes add to the table of keys, or cancel there. */
  long postings() {
    return postings;
  }

  /** What the tasks of the keys stage fetch. */
  List<Share> shares(PlanResources fetching) {
    List<Integer> ranges =
        IntStream.range(0, hits.length).filter(at -> hits[at] > 0).boxed().toList();
    long most =
        Math.max(
            Math.clamp(hits() / fetching.threads(), LEAST_HITS_PER_TASK, HITS_PER_TASK),
            hits() / hits.length);
    Placement placement = new Placement(fetching.workers(), hits());
    List<Share> shares = new ArrayList<>();
    for (List<Integer> bundle : Bundles.of(ranges, range -> hits[range], (double) most)) {
      int first = bundle.getFirst();
      int end = bundle.getLast() + 1;
      LayeredTable rows =
          tables.rows().within(new HashSpan(first * versionsEach, end * versionsEach - 1));
      long count = Arrays.stream(hits, first, end).sum();
      Input input = new Input(lookUps.name(), 0, lookUps.size(), first, end);
      shares.add(new Share(parent, input, count, placement.assign(holdersOf(rows), count).id()));
    }
    return shares;
  }

  void release() {
    flow.release(lookUps);
  }

  private Stage<ChangedKeyWork.Summary> ask(
      List<PassInput.Scan> changed, ChangeScope scope, int[] sizes, ShardRange shards) {
    boolean[] mayCover = new boolean[sizes.length];
    for (int number = 0; number < sizes.length; number++) {
      mayCover[number] = sizes[number] >= LEAST_COVER && sizes[number] <= MOST_COVER;
    }
    List<Task<ChangedKeyWork.Summary>> tasks = new ArrayList<>();
    for (PassInput.Scan scan : changed) {
      ChangedKeyWork work =
          new ChangedKeyWork(
              scan.part(), scan.kind(), tables.numbered(), scope, mayCover, shards.count());
      tasks.add(
          new Task<>(work, List.of(), scan.worker(), 0, NANOS_PER_RECORD * scan.part().rows()));
    }
    return flow.submit(PassInput.CHANGE_PREFIX + "own-keys", ChangedKeyWork.Summary.class, tasks);
  }

  private Stage<LookUpWork.Summary> lookUp(Stage<?> asking, ShardRange shards, long questions) {
    Placement placement = new Placement(resources.workers(), shards.count());
    List<Task<LookUpWork.Summary>> tasks = new ArrayList<>();
    for (int shard = 0; shard < shards.count(); shard++) {
      LayeredTable keys = tables.keys().within(shards.span(shard));
      tasks.add(
          new Task<>(
              new LookUpWork(shard, parent, hits.length, versionsEach),
              List.of(new Input(asking.name(), 0, asking.size(), shard, shard + 1)),
              placement.assign(holdersOf(keys), 1).id(),
              0,
              NANOS_PER_QUESTION * questions / shards.count()));
    }
    return flow.submit(PassInput.CHANGE_PREFIX + "look-up", LookUpWork.Summary.class, tasks);
  }

  /** Those of the middle file of a table's base. One worker has written most files around it. */
  private static List<String> holdersOf(LayeredTable table) {
    List<SortedTable.Piece> pieces = table.base().pieces();
    return pieces.isEmpty() ? List.of() : pieces.get(pieces.size() / 2).file().holders();
  }
}
