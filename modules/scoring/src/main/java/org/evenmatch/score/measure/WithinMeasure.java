package org.evenmatch.score.measure;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.math.BigDecimal;
import java.util.Arrays;
import org.evenmatch.base.Waits;

/** The distance between decimals, as a sweep over sorted numbers. */
final class WithinMeasure implements Measure<WithinMeasure.Numbers> {
  /** The values that are plain decimals, rising. */
  record Numbers(int[] ids, BigDecimal[] numbers, long heapBytes) {}

  private final int[] levels;
  private final BigDecimal[] distances;

  WithinMeasure(int[] levels, BigDecimal[] distances) {
    this.levels = levels;
    this.distances = distances;
  }

  @Override
  public Numbers index(Dictionary values) {
    BigDecimal[] byId = new BigDecimal[values.size()];
    IntArrayList plain = new IntArrayList(values.size());
    for (int id = 0; id < values.size(); id++) {
      BigDecimal number = Decimals.parse(values.bytes(), values.start(id), values.end(id));
      if (number != null) {
        byId[id] = number;
        plain.add(id);
      }
    }
    int[] ids = plain.toIntArray();
    IntArrays.quickSort(ids, (x, y) -> byId[x].compareTo(byId[y]));
    BigDecimal[] numbers = new BigDecimal[ids.length];
    Arrays.setAll(numbers, i -> byId[ids[i]]);
    return new Numbers(ids, numbers, 48L * ids.length + 4L * values.start(values.size()));
  }

  @Override
  public long heapBytes(Numbers index) {
    return index.heapBytes();
  }

  @Override
  public void join(Numbers left, Numbers right, HitSink hits) {
    for (int i = 0; i < levels.length; i++) {
      join(left, right, distances[i], levels[i], hits);
    }
  }

  private static void join(
      Numbers left, Numbers right, BigDecimal distance, int level, HitSink hits) {
    BigDecimal[] numbers = right.numbers;
    int from = 0;
    int to = 0;
    for (int i = 0; i < left.ids.length; i++) {
      Waits.checkInterrupt();
      BigDecimal number = left.numbers[i];
      while (to < numbers.length && numbers[to].subtract(number).compareTo(distance) <= 0) {
        to++;
      }
      while (from < to && number.subtract(numbers[from]).compareTo(distance) > 0) {
        from++;
      }
      for (int j = from; j < to; j++) {
        hits.add(left.ids[i], right.ids[j], level);
      }
    }
  }

  @Override
  public double cost(double length) {
    return 0.1;
  }
}
