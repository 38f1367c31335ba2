package org.evenmatch.generate;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.job.Presets;
import org.jspecify.annotations.Nullable;

/**
 * One night's catalogue. Each record is a pure function of the seed and its position, so any part
 * can be made alone, and the pairs are counted from the plan without making any record.
 */
public final class Night {
  public static final double LEAST_SCALE = 1e-6;
  public static final long MOST_IN_ONE_BLOCK = 100_000_000;

  private static final long FULL_RECORDS = 900_000_000;
  private static final int FULL_GIANT = 400_000;
  private static final int MOST_NIGHTS = 1_000;

  /** A big block, with the pairs that no block before it in the list has. */
  public record Block(long records, long pairs) {}

  private final long seed;
  private final Profile profile;
  private final Layout layout;
  private final Sources sources;
  private final NightlyChanges history;
  private final Permutation order;
  private final Permutation spareOrder;
  private final Cataloguer cataloguer;
  private final MarcCataloguer marcCataloguer;
  private Layout.@Nullable Census census;

  private Night(
      long seed, Profile profile, Layout layout, double share, int nights, boolean onlyChanges) {
    this.seed = seed;
    this.profile = profile;
    this.layout = layout;
    long records = layout.records();
    sources = new Sources(seed, records);
    history = new NightlyChanges(seed, sources.ranges(), share, nights, onlyChanges);
    order = new Permutation(records, new SplitMix64(seed, SplitMix64.Topic.ORDER, 0).next());
    spareOrder = new Permutation(records, new SplitMix64(seed, SplitMix64.Topic.ORDER, 4).next());
    cataloguer = new Cataloguer(seed);
    marcCataloguer = new MarcCataloguer(seed, records);
  }

  private static Night first(
      long seed, Profile profile, List<Kind> kinds, Ranges blocks, long records) {
    return new Night(seed, profile, new Layout(seed, profile, kinds, blocks, records), 0, 0, false);
  }

  /** A night of five fields. */
  public static Night atScale(double scale, long seed) {
    return atScale(Profile.FIVE_FIELDS, scale, seed);
  }

  /** Records shrink with the scale and big blocks with its square root, so pairs shrink with it. */
  public static Night atScale(Profile profile, double scale, long seed) {
    if (!(scale >= LEAST_SCALE && scale <= 1)) {
      throw Failure.badInput("the scale must be from 0.000001 to 1");
    }
    double giant = FULL_GIANT * Math.sqrt(scale);
    Ranges blocks =
        new Ranges(
            LongStream.iterate(1, rank -> rank + 1)
                .mapToDouble(rank -> StrictMath.pow((double) Layout.GIANTS / rank, profile.decay()))
                .mapToLong(share -> Math.round(giant * Math.min(1, share)))
                .takeWhile(size -> size >= profile.smallestBigBlock())
                .toArray());
    // In a tiny night the big blocks alone are more than its share of records.
    long records = Math.round(FULL_RECORDS * scale);
    return first(
        seed,
        profile,
        profile.bigKinds(),
        blocks,
        Math.max(records, blocks.total() + Math.max(records / 20, blocks.size(0))));
  }

  /** A night of five fields that is a single repetitive block. */
  public static Night oneBlock(long records, long seed) {
    return oneBlock(Profile.FIVE_FIELDS, Kind.REPETITIVE, records, seed);
  }

  /** A night that is a single block. */
  public static Night oneBlock(Profile profile, Kind kind, long records, long seed) {
    if (records < 2 || records > MOST_IN_ONE_BLOCK) {
      throw Failure.badInput("a giant block must have from 2 to " + MOST_IN_ONE_BLOCK + " records");
    }
    if (!profile.bigKinds().contains(kind)) {
      throw Failure.badInput(
          "a giant block is repetitive or distinct, or with MARC records also a series");
    }
    return first(seed, profile, List.of(kind), new Ranges(new long[] {records}), records);
  }

  /** The first night once this share of each source's records has changed. */
  public Night afterChanges(double share) {
    return new Night(seed, profile, layout, checked(share), 1, true);
  }

  /**
   * So many nights after the first. Each adds, changes or deletes this share of the first night's
   * number of records, unevenly over the sources.
   */
  public Night afterNights(int nights, double share) {
    if (nights < 1 || nights > MOST_NIGHTS) {
      throw Failure.badInput("the night must be from 1 to " + MOST_NIGHTS);
    }
    return new Night(seed, profile, layout, checked(share), nights, false);
  }

  private static double checked(double share) {
    if (!(share > 0 && share <= 1)) {
      throw Failure.badInput("the share of changed records must be above 0 and at most 1");
    }
    return share;
  }

  public Profile profile() {
    return profile;
  }

  public long records() {
    return census().records();
  }

  /** The exact number of pairs that the night's job finds. */
  public long pairs() {
    return census().pairs();
  }

  private synchronized Layout.Census census() {
    if (census == null) {
      BitSet touched = new BitSet();
      for (int night = 1; night <= history.nights(); night++) {
        history
            .touched(night)
            .forEach(slot -> touched.set((int) (number(slot) % layout.records())));
      }
      census = layout.census(touched, number -> history.version(slot(number)));
    }
    return census;
  }

  public int sourceCount() {
    return sources.ranges().count();
  }

  /** The big blocks by rank, and then the ISBN giant. */
  public List<Block> bigBlocks() {
    return Stream.concat(
            LongStream.of(census().blocks())
                .mapToObj(size -> new Block(size, Layout.allPairs(size))),
            Stream.of(new Block(census().setSize(), census().setPairs()))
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

  /** The job file that goes with this night. */
  public String ownJobFile(String dataset) {
    return profile == Profile.MARC ? Presets.jobFile(Presets.MARC21, dataset) : jobFile(dataset);
  }

  /** The job file that goes with every night of five fields. */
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

  NightlyChanges history() {
    return history;
  }

  /** The record in a {@linkplain NightlyChanges slot}, if it holds one tonight. */
  Layout.@Nullable Role roleAt(long slot) {
    int version = history.version(slot);
    return version == NightlyChanges.ABSENT ? null : layout.role(number(slot), version);
  }

  long number(long slot) {
    long records = layout.records();
    return slot < records ? order.forward(slot) : records + spareOrder.forward(slot - records);
  }

  long slot(long number) {
    long records = layout.records();
    return number < records
        ? order.backward(number)
        : records + spareOrder.backward(number - records);
  }

  String id(long number) {
    return sources.id(slot(number));
  }

  Book describe(Layout.Role role) {
    return cataloguer.describe(role);
  }

  byte[] describeInMarc(Layout.Role role, String source, String localId) {
    return marcCataloguer.describe(role, source, localId);
  }
}
