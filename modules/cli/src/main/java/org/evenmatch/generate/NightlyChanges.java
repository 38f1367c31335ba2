package org.evenmatch.generate;

import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What has been added, changed and deleted since the first night.
 *
 * <p>A slot is a position, or for the spare at that position, the position plus the number of
 * records. Each source has its slots in a shuffled order of turns, and each night touches one
 * window of turns. A touch fills an empty slot, and changes or deletes the record in a full one. A
 * window starts in the last tenth of the one before, so some records are touched on consecutive
 * nights.
 */
final class NightlyChanges {
  /** The version of a slot that holds no record. */
  static final int ABSENT = -1;

  private static final double DELETED = 0.3;
  private static final double IDLE_SOURCES = 0.3;

  /** Where each source's window starts, and how many turns it has. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Windows(long[] starts, long[] sizes) {}

  private final long seed;
  private final Ranges sources;
  private final boolean onlyChanges;
  private final Permutation[] turns;
  private final Windows[] nights;

  /** With {@code onlyChanges}, nothing is added or deleted, and all sources change alike. */
  NightlyChanges(long seed, Ranges sources, double share, int count, boolean onlyChanges) {
    this.seed = seed;
    this.sources = sources;
    this.onlyChanges = onlyChanges;
    turns = new Permutation[sources.count()];
    SplitMix64 random = new SplitMix64(seed, SplitMix64.Topic.HISTORY, -1);
    Arrays.setAll(turns, source -> new Permutation(slots(source), random.next()));
    nights = new Windows[count];
    long[] starts = new long[sources.count()];
    for (int night = 0; night < count; night++) {
      long[] sizes = shareOut(Math.max(1, Math.round(share * sources.total())), random);
      nights[night] = new Windows(starts.clone(), sizes);
      Arrays.setAll(starts, i -> (starts[i] + sizes[i] - sizes[i] / 10) % slots(i));
    }
  }

  /** Some sources send nothing, and the busiest send a hundred times the share of the quietest. */
  private long[] shareOut(long touches, SplitMix64 random) {
    double[] weights = new double[sources.count()];
    int surelyBusy = random.below(weights.length);
    for (int source = 0; source < weights.length; source++) {
      boolean idle = random.chance(IDLE_SOURCES) && source != surelyBusy;
      double rate = idle ? 0 : 1 / Math.max(0.01, random.fraction());
      weights[source] = sources.size(source) * (onlyChanges ? 1 : rate);
    }
    long[] sizes = new long[weights.length];
    long left = touches;
    double weightLeft = Arrays.stream(weights).sum();
    for (int source = 0; source < sizes.length; source++) {
      if (weights[source] > 0) {
        long fair = Math.round(left * Math.min(1, weights[source] / weightLeft));
        sizes[source] = Math.min(slots(source), fair);
        left -= sizes[source];
        weightLeft -= weights[source];
      }
    }
    // At large shares, the busiest sources have too few slots.
    for (int source = 0; left > 0; source++) {
      long more = Math.min(left, slots(source) - sizes[source]);
      sizes[source] += more;
      left -= more;
    }
    return sizes;
  }

  /** How many nights have followed the first. */
  int nights() {
    return nights.length;
  }

  /** The night on which a slot's record was last added or changed, or 0, or {@link #ABSENT}. */
  int version(long slot) {
    int version = slot < sources.total() ? 0 : ABSENT;
    if (nights.length == 0 || (onlyChanges && version == ABSENT)) {
      return version;
    }
    int source = sources.find(slot % sources.total());
    long turn = turn(source, slot);
    for (int night = 1; night <= nights.length; night++) {
      if (touches(nights[night - 1], source, turn)) {
        version = version != ABSENT && deletes(night, slot) ? ABSENT : night;
      }
    }
    return version;
  }

  /** Whether the latest night added, changed or deleted a slot's record. */
  boolean isNews(long slot) {
    if (nights.length == 0 || (onlyChanges && slot >= sources.total())) {
      return false;
    }
    int source = sources.find(slot % sources.total());
    return touches(nights[nights.length - 1], source, turn(source, slot));
  }

  /** The slots that a night touched. The night after the first is night 1. */
  LongStream touched(int night) {
    Windows windows = nights[night - 1];
    return IntStream.range(0, sources.count())
        .boxed()
        .flatMapToLong(
            source ->
                LongStream.range(0, windows.sizes()[source])
                    .map(i -> slot(source, (windows.starts()[source] + i) % slots(source))));
  }

  private boolean deletes(int night, long slot) {
    return !onlyChanges
        && new SplitMix64(seed, SplitMix64.Topic.HISTORY, slot + ((long) night << Integer.SIZE))
            .chance(DELETED);
  }

  private boolean touches(Windows windows, int source, long turn) {
    return Math.floorMod(turn - windows.starts()[source], slots(source)) < windows.sizes()[source];
  }

  private long slots(int source) {
    return sources.size(source) * (onlyChanges ? 1 : 2);
  }

  private long turn(int source, long slot) {
    long spare = slot / sources.total();
    return turns[source].forward(
        slot % sources.total() - sources.start(source) + spare * sources.size(source));
  }

  private long slot(int source, long turn) {
    long index = turns[source].backward(turn);
    long spare = index / sources.size(source);
    return sources.start(source) + index % sources.size(source) + spare * sources.total();
  }
}
