package org.evenmatch.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Assigns the match pass greedily by pair count. Workers are numbered from 0.
 *
 * <p>Heavy blocks fall into a cheap and a costly class, and every worker gets as many pairs of both
 * together, and a faster one more of the costly ones. That evens out time as well as comparisons.
 * Within a class the largest block goes first, to the least loaded workers, each taking a patch of
 * tiles that needs few sub-blocks.
 */
public final class Planner {
  /**
   * Unsplit blocks stay where they were counted while that worker is below this multiple of the
   * mean.
   */
  private static final double HOME_LIMIT = 1.04;

  /** Blocks whose costs differ by less than this factor are not worth mixing. */
  private static final double COST_GAP = 1.5;

  /** Above this balance, a change round's tiles are cut into strips. */
  private static final double STRIPS_FROM = 1.1;

  static final int LEAST_BAND = 3;

  /** Where fewer sub-blocks fit, each task is likely to prepare its band anew. */
  private static final int SMALL_BAND = 8;

  /**
   * A heavy block.
   *
   * @param tiles the owned pairs of each tile, at {@code OwnedPairs.tileIndex}
   * @param cost estimated nanoseconds a pair
   * @param home the worker that holds it already, or -1
   * @param storedBytes of its largest sub-block
   */
  public record HeavyBlock(int subBlocks, long[] tiles, double cost, int home, long storedBytes) {
    long pairs() {
      return Arrays.stream(tiles).sum();
    }

    public HeavyBlock with(long[] otherTiles) {
      return new HeavyBlock(subBlocks, otherTiles, cost, home, storedBytes);
    }
  }

  /**
   * A sub-block with itself or with a later one. It may be only a strip of their owned pairs, which
   * are counted column by column.
   *
   * @param before the pairs in earlier strips
   * @param after those in later ones
   */
  public record Tile(int row, int column, long pairs, long before, long after) {
    public Tile(int row, int column, long pairs) {
      this(row, column, pairs, 0, 0);
    }

    public boolean isStrip() {
      return before + after > 0;
    }

    /** The pairs between two of its own positions. */
    Tile strip(long from, long to) {
      return new Tile(row, column, to - from, before + from, after + pairs - to);
    }
  }

  /** Tiles of one patch, which are scored and accepted together. */
  public record TileTask(int block, List<Tile> tiles, int worker) {
    public long pairs() {
      return tiles.stream().mapToLong(Tile::pairs).sum();
    }
  }

  private final long[] loads;

  public Planner(int workers) {
    this(new long[workers]);
  }

  private Planner(long[] loads) {
    this.loads = loads;
  }

  /** A planner that goes on from these loads, and leaves this one as it is. */
  public Planner copy() {
    return new Planner(loads());
  }

  /** All pairs assigned so far. */
  public long pairs() {
    return Arrays.stream(loads).sum();
  }

  /** The busiest worker's pairs over the mean. */
  public double balance() {
    long most = Arrays.stream(loads).max().orElseThrow();
    return most == 0 ? 1 : (double) most * loads.length / pairs();
  }

  /** Whether no worker has more than the mean, rounded up to a whole pair. */
  public boolean isBestPossible() {
    return Arrays.stream(loads).max().orElseThrow() <= Math.ceilDiv(pairs(), loads.length);
  }

  /** The pairs assigned to each worker so far. */
  public long[] loads() {
    return loads.clone();
  }

  /** Gives pairs to the first of some workers that stays within a load, or to the least loaded. */
  public int assignToFirst(long pairs, int[] workers, double mostLoad) {
    int worker =
        Arrays.stream(workers)
            .filter(each -> loads[each] + pairs <= mostLoad)
            .findFirst()
            .orElseGet(() -> leastLoaded(loads));
    loads[worker] += pairs;
    return worker;
  }

  /**
   * Assigns tasks of unsplit blocks, largest first, and returns each one's worker.
   *
   * @param pinned the tasks that stay at home, unless they have none
   */
  public int[] assignLight(long[] pairs, int[] homes, IntPredicate pinned) {
    int[] order = IntStream.range(0, pairs.length).toArray();
    IntArrays.stableSort(order, (a, b) -> Long.compare(pairs[b], pairs[a]));
    IntArrays.stableSort(order, (a, b) -> Boolean.compare(pinned.test(b), pinned.test(a)));
    double limit = HOME_LIMIT * (pairs() + Arrays.stream(pairs).sum()) / loads.length;
    int[] workers = new int[pairs.length];
    IntArrayList homeless = new IntArrayList();
    for (int task : order) {
      if (homes[task] >= 0 && (pinned.test(task) || loads[homes[task]] + pairs[task] <= limit)) {
        workers[task] = homes[task];
        loads[homes[task]] += pairs[task];
      } else {
        homeless.add(task);
      }
    }
    for (int task : homeless.toIntArray()) {
      int least = leastLoaded(loads);
      int home = homes[task];
      workers[task] = home >= 0 && loads[home] - loads[least] < pairs[task] / 4 ? home : least;
      loads[workers[task]] += pairs[task];
    }
    return workers;
  }

  /**
   * Assigns every tile that owns a pair, the costly ones in proportion to the workers' weights as
   * far as balance allows. A worker's cheap tasks come before its costly ones.
   */
  public List<TileTask> assignHeavy(
      List<HeavyBlock> blocks, Granularity granularity, double[] weights) {
    long[] pairs = blocks.stream().mapToLong(HeavyBlock::pairs).toArray();
    int[] order = IntStream.range(0, blocks.size()).filter(block -> pairs[block] > 0).toArray();
    IntArrays.stableSort(order, (a, b) -> Long.compare(pairs[b], pairs[a]));
    double boundary = costBoundary(blocks, pairs);
    int[] costly =
        Arrays.stream(order).filter(block -> blocks.get(block).cost() > boundary).toArray();
    int[] cheap =
        Arrays.stream(order).filter(block -> blocks.get(block).cost() <= boundary).toArray();

    // Costly blocks are shared out first, so that cheap ones even out what is left.
    double[] even = new double[loads.length];
    Arrays.fill(even, (pairs() + (double) Arrays.stream(pairs).sum()) / loads.length);
    double costlyPairs = Arrays.stream(costly).mapToLong(block -> pairs[block]).sum();
    List<TileTask> last =
        new Round(blocks, pairs, granularity, levels(costlyPairs, weights, even[0])).assign(costly);
    List<TileTask> tasks = new Round(blocks, pairs, granularity, even).assign(cheap);
    tasks.addAll(last);
    return tasks;
  }

  /**
   * Moves the pairs by which workers pass the mean to the least loaded ones, as tiles or strips. A
   * change round needs this, as even one changed record meets a whole stored sub-block.
   */
  public List<TileTask> levelOut(List<TileTask> assigned) {
    if (balance() <= STRIPS_FROM) {
      return assigned;
    }
    long level = Math.ceilDiv(pairs(), loads.length);
    List<TileTask> tasks = new ArrayList<>();
    for (TileTask task : assigned) {
      List<Tile> kept = new ArrayList<>();
      for (Tile tile : task.tiles()) {
        long end = tile.pairs();
        while (end > 0 && loads[task.worker()] > level && tile.row() != tile.column()) {
          int taker = leastLoaded(loads);
          long moved = Math.min(end, Math.min(loads[task.worker()] - level, level - loads[taker]));
          tasks.add(new TileTask(task.block(), List.of(tile.strip(end - moved, end)), taker));
          loads[task.worker()] -= moved;
          loads[taker] += moved;
          end -= moved;
        }
        if (end > 0) {
          kept.add(tile.strip(0, end));
        }
      }
      if (!kept.isEmpty()) {
        tasks.add(new TileTask(task.block(), kept, task.worker()));
      }
    }
    return tasks;
  }

  /** Each worker's load once more pairs are shared out by weight, with none above {@code most}. */
  private double[] levels(double more, double[] weights, double most) {
    double all = pairs() + more;
    double low = 0;
    double high = most / Arrays.stream(weights).min().orElseThrow();
    for (int step = 0; step < 50; step++) {
      double scale = (low + high) / 2;
      if (Arrays.stream(weights).map(weight -> Math.min(most, weight * scale)).sum() < all) {
        low = scale;
      } else {
        high = scale;
      }
    }
    double scale = high;
    return Arrays.stream(weights).map(weight -> Math.min(most, weight * scale)).toArray();
  }

  /** The cost that best parts the blocks in two, by the variance between the classes. */
  private static double costBoundary(List<HeavyBlock> blocks, long[] pairs) {
    int[] byCost = IntStream.range(0, pairs.length).filter(block -> pairs[block] > 0).toArray();
    IntArrays.stableSort(
        byCost, (a, b) -> Double.compare(blocks.get(a).cost(), blocks.get(b).cost()));
    double allPairs = Arrays.stream(pairs).sum();
    double allTime = Arrays.stream(byCost).mapToDouble(b -> pairs[b] * blocks.get(b).cost()).sum();
    double boundary = Double.POSITIVE_INFINITY;
    double best = 0;
    double lowPairs = 0;
    double lowTime = 0;
    for (int i = 0; i + 1 < byCost.length; i++) {
      double cost = blocks.get(byCost[i]).cost();
      lowPairs += pairs[byCost[i]];
      lowTime += pairs[byCost[i]] * cost;
      double low = lowTime / lowPairs;
      double high = (allTime - lowTime) / (allPairs - lowPairs);
      double variance = lowPairs * (allPairs - lowPairs) * (high - low) * (high - low);
      if (high >= COST_GAP * low && variance > best) {
        best = variance;
        boundary = cost;
      }
    }
    return boundary;
  }

  private static int leastLoaded(long[] loads) {
    int least = 0;
    for (int worker = 1; worker < loads.length; worker++) {
      least = loads[worker] < loads[least] ? worker : least;
    }
    return least;
  }

  /** Deals out one class of blocks, filling every worker to its level. */
  private final class Round {
    private final List<HeavyBlock> blocks;
    private final long[] pairs;
    private final Granularity granularity;
    private final List<TileTask> tasks = new ArrayList<>();
    private final double[] levels;

    /** Each task costs the leader memory and leaves a file, so tasks grow in a very long job. */
    private final double leastNanos;

    Round(List<HeavyBlock> blocks, long[] pairs, Granularity granularity, double[] levels) {
      this.levels = levels;
      this.blocks = blocks;
      this.pairs = pairs;
      this.granularity = granularity;
      this.leastNanos =
          IntStream.range(0, pairs.length)
                  .mapToDouble(block -> pairs[block] * blocks.get(block).cost())
                  .sum()
              / Granularity.MOST_TILES;
    }

    List<TileTask> assign(int[] largestFirst) {
      long classPairs = Arrays.stream(largestFirst).mapToLong(block -> pairs[block]).sum();
      double share = (double) classPairs / loads.length;
      IntArrayList spread = new IntArrayList();
      for (int block : largestFirst) {
        int home = blocks.get(block).home();
        if (home >= 0 && pairs[block] <= room(home)) {
          give(block, new Patches(blocks.get(block)).take(Double.POSITIVE_INFINITY), home);
        } else {
          spread.add(block);
        }
      }
      spread.forEach(block -> spread(block, share));
      return tasks;
    }

    private void spread(int block, double share) {
      int home = blocks.get(block).home();
      boolean homeHasRoom = home >= 0 && room(home) >= Math.min(share, (double) pairs[block]) / 2;
      int worker = homeHasRoom ? home : roomiest();
      for (Patches patches = new Patches(blocks.get(block)); !patches.isEmpty(); ) {
        give(block, patches.take(room(worker)), worker);
        worker = roomiest();
      }
    }

    private double room(int worker) {
      return levels[worker] - loads[worker];
    }

    private int roomiest() {
      int best = 0;
      for (int worker = 1; worker < loads.length; worker++) {
        best = room(worker) > room(best) ? worker : best;
      }
      return best;
    }

    /** Gives a worker a patch of tiles, cut into tasks. */
    private void give(int block, List<Tile> tiles, int worker) {
      long cached = granularity.heldSubBlocks(blocks.get(block).storedBytes());
      List<Tile> patch =
          Patches.inBands(tiles, Math.clamp(cached - 1, LEAST_BAND, Integer.MAX_VALUE));
      double cost = blocks.get(block).cost();
      double limit =
          Math.max(
              cached < SMALL_BAND
                  ? granularity.pairsOfLongTask(cost)
                  : granularity.pairsOfTask(cost),
              leastNanos / cost);
      int from = 0;
      long taken = 0;
      for (int to = 1; to <= patch.size(); to++) {
        taken += patch.get(to - 1).pairs();
        if (taken >= limit || to == patch.size()) {
          tasks.add(new TileTask(block, List.copyOf(patch.subList(from, to)), worker));
          loads[worker] += taken;
          from = to;
          taken = 0;
        }
      }
    }
  }
}
