package org.evenmatch.train;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Waits;

/**
 * Lists the pairs across sources of a sample's {@link Anchors}. A pair is listed if the record that
 * {@link SourceSizes owns} it is an anchor. So all pairs are equally likely, and each comes with
 * all its rivals for that record.
 */
final class AnchoredPairs implements SampledPairs {
  private static final int MOST_PAIRS = 1_000_000;
  private static final int HEAP_PER_PAIR = 120;

  private final TrainingSample sample;
  private final Map<Long, SampleBlock> blocks;

  private final SourceSizes sizes;

  /** By rule, twice the pairs in the sample's blocks. */
  private final Map<Integer, Double> widths;

  /** The anchors are the sample's first rows, but for those of the largest source. */
  private int anchors;

  private final AtomicInteger count = new AtomicInteger();
  private final double share;

  AnchoredPairs(TrainingSample sample, double drawnShare, SourceSizes sizes) {
    this.sample = sample;
    blocks = SampleBlock.of(sample, _ -> true, _ -> true);
    this.sizes = sizes;
    widths =
        blocks.values().stream()
            .collect(
                Collectors.groupingBy(
                    SampleBlock::rule,
                    Collectors.summingDouble(block -> (double) block.size() * (block.size() - 1))));
    int[] pairedWith = unpaired();
    while (place(anchors) < drawnShare && count.get() < MOST_PAIRS) {
      pairsOf(anchors++, pairedWith, (_, _, _, _, _) -> count.incrementAndGet());
    }
    share = Math.min(drawnShare, place(anchors));
  }

  private double place(int row) {
    return row == sample.size() ? 1 : SampleDesign.place(Anchors.hash(sizes, sample.ids(), row));
  }

  @Override
  public double share() {
    return share;
  }

  @Override
  public long heapBytes() {
    return (long) HEAP_PER_PAIR * count.get();
  }

  @Override
  public void forEachPair(Sink pairs) {
    int[] pairedWith = unpaired();
    IntStream.range(0, anchors).forEach(anchor -> pairsOf(anchor, pairedWith, pairs));
  }

  private int[] unpaired() {
    int[] pairedWith = new int[sample.size()];
    Arrays.fill(pairedWith, -1);
    return pairedWith;
  }

  /**
   * A pair comes once, with the rule of the smallest block that holds it. Of equal blocks the
   * widest rule wins, whose many non-matches look least like matches.
   */
  private void pairsOf(int anchor, int[] pairedWith, Sink pairs) {
    Waits.checkInterrupt();
    List<SampleBlock> own =
        Arrays.stream(sample.keys()[anchor])
            .mapToObj(blocks::get)
            .filter(Objects::nonNull)
            .sorted(
                Comparator.comparingInt(SampleBlock::size)
                    .thenComparingDouble(block -> -widths.getOrDefault(block.rule(), 0.0)))
            .toList();
    for (SampleBlock block : own) {
      for (int member = 0; member < Math.min(block.size(), DrawBlocks.MOST_MEMBERS); member++) {
        int other = block.rows().getInt(member);
        if (pairedWith[other] != anchor && owns(anchor, other)) {
          pairedWith[other] = anchor;
          pairs.accept(anchor, other, block.rule(), 1, 1);
        }
      }
    }
  }

  private boolean owns(int row, int other) {
    int one = sample.sources()[row];
    int two = sample.sources()[other];
    if (one != two) {
      return sizes.isSmaller(one, two);
    }
    return !sample.sameSource(row, other)
        && sample.ids().text(row).compareTo(sample.ids().text(other)) < 0;
  }
}
