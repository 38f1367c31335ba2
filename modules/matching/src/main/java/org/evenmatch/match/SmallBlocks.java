package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.BlockTotals;
import org.evenmatch.analysis.Checksum;
import org.evenmatch.analysis.CountWork;
import org.evenmatch.analysis.EntryCode;
import org.evenmatch.analysis.GroupLimits;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.KeyLayout;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.LateEntryWork;
import org.evenmatch.analysis.Probes;
import org.evenmatch.analysis.ShardCounts;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.plan.Buckets;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/** A round's stages for the blocks that are not split: the exchange by bucket, and their counts. */
final class SmallBlocks {
  private static final double NANOS_PER_BYTE = 10;
  private static final double NANOS_PER_LATE_KEY = 300;
  private static final double NANOS_PER_KEPT_KEY = 100;

  /** Every shard costs a request to each worker, and small answers are dear. */
  private static final long LEAST_ANSWER_BYTES = 1 << 20;

  /** Slow workers get smaller shards only if tiles have this many pairs for each small entry. */
  private static final int PAIRS_PER_ENTRY = 30;

  private static final int TILES_DOMINATE = 10;
  private static final int LEAST_ENTRIES = 2000;

  /**
   * The counted blocks that one task of a stage wrote, which are of the shard {@code number}.
   *
   * @param worker the one that counted them
   * @param home where they should be scored. Pairs outside the plan's workers would spoil its mean.
   */
  record Shard(
      int number,
      Stage<ShardCounts> stage,
      int task,
      ShardCounts counts,
      String worker,
      String home) {
    Input blocks(int firstClass, int endClass) {
      return stage.partitions(task, firstClass, endClass);
    }
  }

  /** A shard that is still being counted, with its expected size. */
  record Pending(Stage<ShardCounts> stage, int task, String worker, long entries, long bytes) {
    Input blocks(int firstClass, int endClass) {
      return stage.partitions(task, firstClass, endClass);
    }
  }

  private final FlowContext flow;
  private final AnalysisRound round;
  private final LightCosts costs;
  private final GroupLimits limits;
  private final int[] firstBuckets;
  private final WorkerNumbers workers;
  private final List<String> planned;
  private final long entriesABucket;
  private final long bytesABucket;
  private final Probes probes;
  private final Stage<ShardCounts> count;
  private final List<Stage<?>> stages = new ArrayList<>();
  private final List<Shard> first = new ArrayList<>();
  private final List<Shard> second = new ArrayList<>();
  private @Nullable Stage<LateEntryWork.Summary> lateEntries;
  private @Nullable Stage<ShardCounts> lateCount;
  private long lateBytes;

  /**
   * Starts the exchange.
   *
   * @param tilePairs those of the split blocks so far
   */
  SmallBlocks(
      FlowContext flow,
      AnalysisRound round,
      PlanResources resources,
      double[] speeds,
      LightCosts costs,
      long tilePairs) {
    this.flow = flow;
    this.costs = costs;
    this.round = round;
    int buckets = round.layout().buckets();
    long bytes = round.bytes();
    int shards =
        Buckets.shards(
            bytes + keptBytes(),
            buckets,
            leastShards(round, resources, tilePairs),
            LEAST_ANSWER_BYTES * resources.workers().size());
    limits = GroupLimits.of(resources.taskMemory());
    int[] workerOf = workersOfShards(resources, shards);
    workers = new WorkerNumbers(resources.workers());
    planned = Arrays.stream(workerOf).mapToObj(workers::idOf).toList();
    entriesABucket = round.smallEntries() / buckets;
    bytesABucket = bytes / buckets;
    // Uneven shards are uneven comparisons, which must then be a small part of the job's.
    // None grows with speed: a machine that was fast seldom stays so, and would then end last.
    boolean bySpeed =
        round.matrix().rows().stream().mapToLong(BlockDistributionMatrix.Row::ownedAtMost).sum()
            > PAIRS_PER_ENTRY * round.smallEntries();
    firstBuckets =
        Buckets.cut(
            buckets,
            Arrays.stream(workerOf)
                .mapToDouble(worker -> bySpeed ? Math.min(1, speeds[worker]) : 1)
                .toArray());
    probes =
        Probes.of(
            round.layout().parts(),
            round.summaries().mapToLong(KeyWork.Summary::wideKeys).max().orElse(0),
            limits.groupBytes());
    List<Task<ShardCounts>> tasks = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      long share = bytesABucket * (firstBuckets[shard + 1] - firstBuckets[shard]);
      tasks.add(
          new Task<>(
                  work(shard, false, List.of()),
                  List.of(buckets(round.stage(), shard, 0)),
                  planned.get(shard),
                  0,
                  NANOS_PER_BYTE * share)
              .withLocalBytes(share));
    }
    count = submit("count", ShardCounts.class, tasks);
    stages.add(round.stage());
  }

  /**
   * One for each thread, unless a change round has nearly all its pairs in tiles. Each shard costs
   * two tasks and a file that stays.
   */
  private static int leastShards(AnalysisRound round, PlanResources resources, long tilePairs) {
    return round.layout().changes() != null && tilePairs > TILES_DOMINATE * round.smallEntries()
        ? Math.clamp(Math.ceilDiv(round.smallEntries(), LEAST_ENTRIES), 1, resources.threads())
        : resources.threads();
  }

  LightCosts costs() {
    return costs;
  }

  int shardCount() {
    return planned.size();
  }

  /** The most buckets that one of so many workers counts, over the mean. */
  double balance(int workers) {
    Map<String, Integer> buckets = new HashMap<>();
    for (int shard = 0; shard < shardCount(); shard++) {
      buckets.merge(
          planned.get(shard), firstBuckets[shard + 1] - firstBuckets[shard], Integer::sum);
    }
    return (double) Collections.max(buckets.values()) * workers / round.layout().buckets();
  }

  Pending pending(int shard) {
    int buckets = firstBuckets[shard + 1] - firstBuckets[shard];
    return new Pending(
        count, shard, planned.get(shard), entriesABucket * buckets, bytesABucket * buckets);
  }

  /** Whether a shard's blocks are those of the first count, which waited for no late entry. */
  boolean isFirst(Shard shard) {
    return shard.stage().equals(count);
  }

  /** Waits for the first count, after which {@link #shards} has what that found. */
  void awaitCount() {
    for (Stage.Accepted<ShardCounts> shard : count.await()) {
      first.add(counted(first.size(), count, first.size(), shard));
    }
    if (tooLarge().isEmpty()) {
      CoverageCheck.requireEqual(
          "keys",
          Checksum.sum(round.summaries().map(KeyWork.Summary::small)),
          sum(first, ShardCounts::received));
    }
  }

  /**
   * Starts the stages for what the parts have held back, unless a block was too large. Kept records
   * go to {@link #earlyTasks} if their block is below a size class, and else to a second count.
   */
  void sendLateEntries(int earlyClasses) {
    if (!tooLarge().isEmpty() || first.stream().allMatch(shard -> replies(shard) == 0)) {
      return;
    }
    if (round.layout().keysFirst()) {
      first.replaceAll(
          shard ->
              new Shard(
                  shard.number(),
                  count,
                  shard.task(),
                  shard.counts().delivered(earlyClasses),
                  shard.worker(),
                  shard.home()));
    }
    lateEntries = submit("late-entries", LateEntryWork.Summary.class, lateTasks(earlyClasses));
    // Those with wide members have not been counted yet.
    List<Key> watched =
        largest().stream()
            .map(ShardCounts.Large::block)
            .filter(block -> block.owned() == 0)
            .map(Block::key)
            .toList();
    List<Task<ShardCounts>> tasks = new ArrayList<>();
    for (Shard shard : waiting()) {
      tasks.add(
          new Task<>(
              work(shard.number(), true, watched),
              List.of(
                  buckets(lateEntries, shard.number(), 0),
                  shard.blocks(CountWork.WAITING, CountWork.WAITING + 1)),
              shard.home(),
              0,
              NANOS_PER_LATE_KEY * uncounted(shard)));
    }
    lateCount = submit("late-count", ShardCounts.class, tasks);
  }

  /** For each shard, the task that scores its kept records without a second count. */
  List<Task<MatchSummary>> earlyTasks() {
    List<Task<MatchSummary>> tasks = new ArrayList<>();
    for (Shard shard : first) {
      Input input =
          buckets(Objects.requireNonNull(lateEntries), shard.number(), round.layout().buckets());
      tasks.add(
          new Task<>(
              new LateLightWork(
                  round.name("layout"), input.firstPartition(), input.endPartition(), limits),
              List.of(input),
              shard.home(),
              shard.counts().owning(0, SizeClass.COUNT).owned(),
              costs.nanos(shard.counts())));
    }
    return tasks;
  }

  /** The counted blocks, in the order of their shards. A shard may have two sets of them. */
  List<Shard> shards() {
    return Stream.concat(first.stream(), second.stream())
        .sorted(Comparator.comparingInt(Shard::number))
        .toList();
  }

  /** Each shard's first bucket, and the number of buckets. */
  int[] firstBuckets() {
    return firstBuckets;
  }

  List<Key> tooLarge() {
    return shards().stream().flatMap(shard -> shard.counts().tooLarge().stream()).toList();
  }

  List<Block> notable() {
    return shards().stream().flatMap(shard -> shard.counts().notable().stream()).toList();
  }

  /**
   * The blocks of a range of size classes, with all their members. Their owned pairs are left out.
   */
  Stream<ShardCounts.OfClass> sizeClasses(int from, int to) {
    return first.stream().flatMap(shard -> shard.counts().between(from, to));
  }

  /** The blocks that own pairs. */
  BlockTotals owning(int from, int to) {
    return BlockTotals.sum(shards().stream().map(shard -> shard.counts().owning(from, to)));
  }

  /** The largest blocks, with the pairs that they own. */
  List<ShardCounts.Large> largest() {
    Map<Key, Long> owned = new HashMap<>();
    second.forEach(
        shard -> shard.counts().notable().forEach(block -> owned.put(block.key(), block.owned())));
    return first.stream()
        .flatMap(shard -> shard.counts().largest().stream())
        .sorted(ShardCounts.LARGEST_FIRST)
        .limit(ShardCounts.LARGEST_KEPT)
        .map(
            large -> {
              Block block = large.block();
              long pairs = owned.getOrDefault(block.key(), block.owned());
              return new ShardCounts.Large(
                  new Block(block.keyHigh(), block.keyLow(), block.size(), pairs),
                  large.memberId());
            })
        .toList();
  }

  long exchangedBytes() {
    long unsent = round.layout().withFields() ? 0 : owning(0, SizeClass.COUNT).members();
    return round.bytes() + lateBytes + bodyBytes(unsent);
  }

  /** Frees the entries and counted blocks. Until then a lost shard is cheap to make again. */
  void release() {
    stages.forEach(flow::release);
  }

  /** The same, but the keys stage keeps its partitions for other readers. */
  void releaseBlocks() {
    stages.stream().filter(stage -> !stage.equals(round.stage())).forEach(flow::release);
  }

  /** Waits until every block is counted, unless one turns out too large. */
  void awaitLateEntries() {
    Stage<LateEntryWork.Summary> entries = lateEntries;
    Stage<ShardCounts> again = lateCount;
    if (entries == null || again == null) {
      return;
    }
    List<Shard> waiting = waiting();
    for (Stage.Accepted<ShardCounts> task : again.await()) {
      int number = waiting.get(second.size()).number();
      second.add(counted(number, again, second.size(), task));
    }
    List<LateEntryWork.Summary> sent =
        entries.await().stream().map(Stage.Accepted::summary).toList();
    lateBytes = sent.stream().mapToLong(LateEntryWork.Summary::bytes).sum();
    CoverageCheck.requireEqual(
        "answers to probes",
        sum(first, ShardCounts::answered),
        Checksum.sum(sent.stream().map(LateEntryWork.Summary::answers)));
    CoverageCheck.requireEqual(
        "requests for kept records",
        sum(first, ShardCounts::requested),
        Checksum.sum(sent.stream().map(LateEntryWork.Summary::requests)));
    if (tooLarge().isEmpty()) {
      second.forEach(this::checkPairs);
      CoverageCheck.requireEqual(
          "late entries",
          sum(first, ShardCounts::waiting)
              .plus(Checksum.sum(sent.stream().map(LateEntryWork.Summary::entries))),
          sum(second, ShardCounts::received));
    }
  }

  private Shard counted(
      int number, Stage<ShardCounts> stage, int task, Stage.Accepted<ShardCounts> done) {
    String home = workers.numberOf(done.worker()) >= 0 ? done.worker() : planned.get(number);
    return new Shard(number, stage, task, done.summary(), done.worker(), home);
  }

  /** Only blocks with wide members may add to the pairs that the first count has found. */
  private void checkPairs(Shard again) {
    ShardCounts before = first.get(again.number()).counts();
    long asking = before.asking(0, SizeClass.COUNT).owned();
    long found = again.counts().owning(0, SizeClass.COUNT).owned();
    CoverageCheck.requireEqual(
        "pairs of the kept records in shard " + again.number(),
        asking,
        before.answered().count() > 0 ? Math.min(found, asking) : found);
  }

  /** The shards that need a second count. */
  private List<Shard> waiting() {
    return first.stream().filter(shard -> uncounted(shard) > 0).toList();
  }

  private static long uncounted(Shard shard) {
    return shard.counts().answered().count() + shard.counts().asking(0, SizeClass.COUNT).members();
  }

  private static long replies(Shard shard) {
    return shard.counts().answered().count() + shard.counts().requested().count();
  }

  /** About the bodies of all records, if their keys go first or would in the job of a preview. */
  private long keptBytes() {
    long records = round.summaries().mapToLong(part -> part.records().records()).sum();
    return bodyBytes(records);
  }

  private long bodyBytes(long entries) {
    EntryCode code = round.layout().code();
    return code.paysToSendKeysFirst() ? (long) (entries * code.bodyBytes()) : 0;
  }

  private List<Task<LateEntryWork.Summary>> lateTasks(int earlyClasses) {
    KeyLayout layout = round.layout();
    List<Task<LateEntryWork.Summary>> tasks = new ArrayList<>();
    for (int part = 0; part < layout.parts(); part++) {
      Stage.Accepted<KeyWork.Summary> sent = round.sent().get(part);
      long keptKeys = sent.summary().keptKeys();
      if (keptKeys + sent.summary().wideKeys() > 0) {
        tasks.add(
            new Task<>(
                new LateEntryWork(round.name("layout"), part, keptKeys, earlyClasses, probes),
                List.of(
                    round
                        .stage()
                        .partitions(part, layout.keptPartition(), layout.widePartition() + 1),
                    new Input(
                        count.name(),
                        0,
                        count.size(),
                        probes.requestsOf(part),
                        probes.requestsOf(part + 1))),
                sent.worker(),
                0,
                NANOS_PER_KEPT_KEY * keptKeys + NANOS_PER_LATE_KEY * sent.summary().wideKeys()));
      }
    }
    return tasks;
  }

  /** Spreads shards evenly over the compute threads. */
  private static int[] workersOfShards(PlanResources resources, int shards) {
    int[] ofThread =
        IntStream.range(0, resources.workers().size())
            .flatMap(
                worker ->
                    IntStream.generate(() -> worker)
                        .limit(resources.workers().get(worker).threads()))
            .toArray();
    return IntStream.range(0, shards)
        .map(shard -> ofThread[(int) ((long) shard * ofThread.length / shards)])
        .toArray();
  }

  private Input buckets(Stage<?> producer, int shard, int offset) {
    return new Input(
        producer.name(),
        0,
        producer.size(),
        offset + firstBuckets[shard],
        offset + firstBuckets[shard + 1]);
  }

  private CountWork work(int shard, boolean again, List<Key> watched) {
    return new CountWork(
        round.name("layout"),
        firstBuckets[shard],
        firstBuckets[shard + 1],
        limits,
        probes,
        again,
        watched);
  }

  private <S> Stage<S> submit(String step, Class<S> summary, List<Task<S>> tasks) {
    Stage<S> stage = flow.submit(round.name(step), summary, tasks);
    stages.add(stage);
    return stage;
  }

  private static Checksum sum(List<Shard> shards, Function<ShardCounts, Checksum> figure) {
    return Checksum.sum(shards.stream().map(Shard::counts).map(figure));
  }
}
