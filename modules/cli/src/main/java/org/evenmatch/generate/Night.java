package org.evenmatch.generate;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;

/**
 * One night's catalogue. Each record is a pure function of the seed and its position, so any part
 * can be made alone, and the pairs are counted from the plan without making any record.
 */
public final class Night {
  public static final double LEAST_SCALE = 1e-6;
  public static final long MOST_IN_ONE_BLOCK = 100_000_000;

  private static final long FULL_RECORDS = 900_000_000;
  private static final int FULL_GIANT = 400_000;
  private static final int SMALLEST_BIG_BLOCK = 11;

  /** A big block, with the pairs that no block before it in the list has. */
  public record Block(long records, long pairs) {}

  private final long seed;
  private final Layout layout;
  private final Sources sources;
  private final Permutation order;
  private final Cataloguer cataloguer;

  private Night(long seed, double changes, Ranges blocks, long records) {
    this.seed = seed;
    layout = new Layout(seed, changes, blocks, records);
    sources = new Sources(seed, records);
    order = new Permutation(records, new SplitMix64(seed, SplitMix64.Topic.ORDER, 0).next());
    cataloguer = new Cataloguer(seed);
  }

  /** Records shrink with the scale and big blocks with its square root, so pairs shrink with it. */
  public static Night atScale(double scale, long seed) {
    if (!(scale >= LEAST_SCALE && scale <= 1)) {
      throw Failure.badInput("the scale must be from 0.000001 to 1");
    }
    double giant = FULL_GIANT * Math.sqrt(scale);
    Ranges blocks =
        new Ranges(
            LongStream.iterate(1, rank -> rank + 1)
                .map(
                    rank ->
                        Math.round(
                            giant
                                * Math.min(1, StrictMath.pow((double) Layout.GIANTS / rank, 1.2))))
                .takeWhile(size -> size >= SMALLEST_BIG_BLOCK)
                .toArray());
    // In a tiny night the big blocks alone are more than its share of records.
    long records = Math.round(FULL_RECORDS * scale);
    return new Night(
        seed,
        0,
        blocks,
        Math.max(records, blocks.total() + Math.max(records / 20, blocks.size(0))));
  }

  /** A night that is a single repetitive block. */
  public static Night oneBlock(long records, long seed) {
    if (records < 2 || records > MOST_IN_ONE_BLOCK) {
      throw Failure.badInput("a giant block must have from 2 to " + MOST_IN_ONE_BLOCK + " records");
    }
    return new Night(seed, 0, new Ranges(new long[] {records}), records);
  }

  /** The same catalogue once about this share of its original records has changed. */
  public Night afterChanges(double share) {
    if (!(share > 0 && share <= 1)) {
      throw Failure.badInput("the share of changed records must be above 0 and at most 1");
    }
    return new Night(seed, share, layout.blocks(), records());
  }

  public long records() {
    return layout.records();
  }

  /** The exact number of pairs that the night's job finds. */
  public long pairs() {
    return layout.pairs();
  }

  public int sourceCount() {
    return sources.ranges().count();
  }

  /** The first rule's blocks of more than ten records, largest first, and then the ISBN giant. */
  public List<Block> bigBlocks() {
    Ranges blocks = layout.blocks();
    return Stream.concat(
            IntStream.range(0, blocks.count())
                .mapToObj(
                    block -> new Block(blocks.size(block), Layout.allPairs(blocks.size(block)))),
            Stream.of(new Block(layout.setSize(), layout.setPairs()))
                .filter(set -> set.records() > 0))
        .toList();
  }

  /**
   * Each worker's pairs if every big block went whole to a random one and the rest spread evenly.
   */
  public long[] pairsIfHashedByKey(int workers) {
    long[] loads = new long[workers];
    SplitMix64 random = new SplitMix64(seed, SplitMix64.Topic.ORDER, 3);
    bigBlocks().forEach(block -> loads[random.below(workers)] += block.pairs());
    long rest = pairs() - Arrays.stream(loads).sum();
    Arrays.setAll(loads, worker -> loads[worker] + (rest + worker) / workers);
    return loads;
  }

  /** The job file that goes with every night. */
  public static String jobFile(String dataset) {
    if (!dataset.matches("\\w[\\w.-]*")) {
      throw Failure.badInput("a data set's name may hold only letters, digits, '_', '.' and '-'");
    }
    try (InputStream in = Objects.requireNonNull(Night.class.getResourceAsStream("job.yaml"))) {
      return "dataset: " + dataset + "\n" + new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  long seed() {
    return seed;
  }

  Layout layout() {
    return layout;
  }

  Sources sources() {
    return sources;
  }

  /** The record at a position, which is its place when all sources are laid end to end. */
  Layout.Role roleAt(long position) {
    return layout.role(order.forward(position));
  }

  String id(long number) {
    return sources.id(order.backward(number));
  }

  Book describe(Layout.Role role) {
    return cataloguer.describe(role);
  }
}
