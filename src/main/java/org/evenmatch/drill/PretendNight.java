package org.evenmatch.drill;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.CountWork;
import org.evenmatch.analysis.Counts;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.SplitWork;
import org.evenmatch.analysis.Tally;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.PretendBatches;
import org.evenmatch.files.FileRef;
import org.evenmatch.match.LightWork;
import org.evenmatch.match.Scored;
import org.evenmatch.match.TileWork;
import org.evenmatch.plan.Planner;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Written;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.Result;
import org.evenmatch.task.Input;
import org.evenmatch.task.Work;

/**
 * Answers the tasks of a real job as the Meridian night would, without any records. The times are
 * those of 16 real machines.
 */
public final class PretendNight {
  /** What an attempt would have answered, after so long. */
  public record Attempt(Result.Done result, double nanos) {}

  private record Outcome(Object summary, double nanos, long pairs, int files, boolean partitions) {}

  private static final int KEYS_A_RECORD = 3;
  private static final int ENTRY_BYTES = 110;
  private static final int SUB_BLOCKS_A_FILE = 5;
  private static final int SUB_BLOCK_BYTES = 220_000;
  private static final int LIGHT_OUTCOMES = 600;
  private static final int TILE_OUTCOMES = 150;
  private static final int COSTLY_NANOS = 20;
  private static final int CHEAP_NANOS = 2;
  private static final double TILE_NANOS_A_COST = 1.1;

  private final PretendLoads loads;
  private final int[] sizes;
  private final AtomicInteger files = new AtomicInteger();
  private final long records;
  private final Map<Integer, Counts> counted = new ConcurrentHashMap<>();
  private volatile int buckets;
  private volatile int shards;

  public PretendNight(PretendLoads loads) {
    this.loads = loads;
    this.records = loads.records();
    double giant = 400_000 * Math.sqrt(loads.workers() / 1000.0);
    this.sizes =
        IntStream.iterate(1, rank -> rank + 1)
            .map(rank -> (int) (giant * Math.min(1, Math.pow(5.0 / rank, 1.2))))
            .takeWhile(size -> size > 10)
            .toArray();
  }

  public Attempt attempt(Orders.Assignment assignment, int worker) {
    List<Input> inputs = assignment.inputs().stream().map(Orders.Source::input).toList();
    Outcome outcome = run(Wire.decode(assignment.work(), Work.class), inputs);
    List<FileRef> saved =
        Stream.generate(
                () -> loads.file(assignment.task().run().id(), worker, files.getAndIncrement()))
            .limit(outcome.files())
            .toList();
    byte[] summary = Wire.encode(outcome.summary());
    return new Attempt(
        new Result.Done(summary, outcome.partitions() ? 1 : 0, saved, outcome.pairs()),
        outcome.nanos());
  }

  private Outcome run(Work<?> work, List<Input> inputs) {
    return switch (work) {
      case KeyWork keys -> keys(keys);
      case CountWork count -> count(count);
      case SplitWork split -> split(split, inputs.getFirst().firstTask());
      case LightWork light -> light(light, inputs.getFirst().firstTask());
      case TileWork tiles -> tiles(tiles);
      default -> new Outcome(PretendBatches.settle(work), 2e8, 0, 1, false);
    };
  }

  private Outcome keys(KeyWork work) {
    buckets = work.buckets();
    long rows = work.part().rows();
    long entries = KEYS_A_RECORD * rows;
    long[] missing = {rows / 400, rows / 50, rows / 12, rows / 20, rows / 10};
    KeyWork.Summary summary =
        new KeyWork.Summary(rows, entries, 0, entries * ENTRY_BYTES, missing, new long[5]);
    return new Outcome(summary, rows * 1900.0, 0, 0, true);
  }

  private Outcome count(CountWork work) {
    int each = work.endBucket() - work.firstBucket();
    shards = buckets / each;
    int shard = work.firstBucket() / each;
    Map<Integer, Tally> classes = new TreeMap<>();
    Random random = new Random(shard);
    for (int size = 2; size <= 10; size++) {
      long blocks = records / shards / 60;
      long pairs = blocks * Tally.pairsOf(size);
      classes.put(size, new Tally(blocks, blocks * size, random.nextLong(), pairs, pairs));
    }
    List<Counts.Large> largest = new ArrayList<>();
    for (Block block : blocks(shard)) {
      classes.merge(SizeClass.of(block.size()), tally(block), Tally::plus);
      largest.add(new Counts.Large(block, "lib0000:b" + block.size()));
    }
    long entries = share(KEYS_A_RECORD * records, shard, shards);
    long alone = entries - Tally.sum(classes.values().stream()).members();
    List<Counts.OfClass> all = new ArrayList<>();
    all.add(new Counts.OfClass(1, Tally.ZERO, new Tally(alone, alone, 0, 0, 0), 0));
    classes.forEach(
        (size, tally) ->
            all.add(new Counts.OfClass(size, tally, Tally.ZERO, tally.members() * ENTRY_BYTES)));
    Counts counts = new Counts(0, all, largest.stream().limit(Counts.LARGEST_KEPT).toList());
    counted.put(shard, counts);
    return new Outcome(counts, entries * 2000.0, 0, 0, true);
  }

  private Outcome split(SplitWork work, int shard) {
    List<SplitWork.Heavy> heavy = new ArrayList<>();
    int stored = 0;
    for (Block block : blocks(shard)) {
      if (SizeClass.of(block.size()) >= work.firstClass()) {
        int count = Math.ceilDiv(block.size(), work.maxSubBlockSize());
        int size = Math.ceilDiv(block.size(), count);
        double cost = block.keyLow() % 2 == 0 ? COSTLY_NANOS : CHEAP_NANOS;
        List<SplitWork.Place> places = new ArrayList<>();
        for (int end = stored + count; stored < end; stored++) {
          // A tile's task learns its block's cost from this length.
          int offset = stored % SUB_BLOCKS_A_FILE * SUB_BLOCK_BYTES;
          places.add(new SplitWork.Place(stored / SUB_BLOCKS_A_FILE, offset, (int) cost));
        }
        heavy.add(new SplitWork.Heavy(block, cost, size, places, tiles(block.size(), size), 0));
      }
    }
    Tally tally =
        Objects.requireNonNull(counted.get(shard)).owning(work.firstClass(), SizeClass.COUNT);
    int files = Math.ceilDiv(stored, SUB_BLOCKS_A_FILE) + 1;
    return new Outcome(new SplitWork.Summary(heavy, tally), tally.members() * 3e3, 0, files, false);
  }

  private Outcome light(LightWork work, int shard) {
    Tally all = Objects.requireNonNull(counted.get(shard)).owning(0, work.endClass());
    long[] part =
        Arrays.stream(
                new long[] {all.blocks(), all.members(), all.digest(), all.pairs(), all.owned()})
            .map(sum -> share(sum, work.slice(), work.slices()))
            .toArray();
    Tally tally = new Tally(part[0], part[1], part[2], part[3], part[4]);
    Scored scored = new Scored(written(tally.owned(), LIGHT_OUTCOMES), tally);
    return new Outcome(scored, tally.members() * 1500.0, tally.owned(), 1, false);
  }

  private static Outcome tiles(TileWork work) {
    long pairs = work.tiles().stream().mapToLong(Planner.Tile::pairs).sum();
    double nanos = TILE_NANOS_A_COST * pairs * work.subBlocks().getFirst().length();
    return new Outcome(
        new Scored(written(pairs, TILE_OUTCOMES), Tally.ZERO), nanos, pairs, 1, false);
  }

  private static long[] tiles(int members, int size) {
    int count = Math.ceilDiv(members, size);
    long[] tiles = new long[OwnedPairs.tileIndex(0, count)];
    for (int column = 0; column < count; column++) {
      long width = Math.min(size, members - column * size);
      for (int row = 0; row <= column; row++) {
        tiles[OwnedPairs.tileIndex(row, column)] =
            row == column ? Tally.pairsOf(width) : width * size;
      }
    }
    return tiles;
  }

  /** The few first outcomes have most of the pairs. */
  private static Written written(long pairs, int outcomes) {
    Histogram histogram = new Histogram();
    for (int outcome = 1; outcome < outcomes; outcome++) {
      histogram.add(3L * outcome, pairs / 2 / outcome / outcome);
    }
    histogram.add(0, pairs - histogram.pairs());
    return new Written(List.of(new Written.Content(pairs, 20.5)), histogram.encode());
  }

  private List<Block> blocks(int shard) {
    List<Block> blocks = new ArrayList<>();
    for (int block = shard; block < sizes.length; block += shards) {
      long key = new Random(block).nextLong();
      blocks.add(new Block(key, block, sizes[block], Tally.pairsOf(sizes[block])));
    }
    return blocks;
  }

  private static Tally tally(Block block) {
    return block.tally(block.keyHigh(), block.owned());
  }

  private static long share(long sum, int part, int parts) {
    return sum / parts + (part == 0 ? sum % parts : 0);
  }
}
