package org.evenmatch.train;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.evaluate.LabelledRecords;
import org.evenmatch.evaluate.Labels;

/** The user's labels, for the rows of a sample. */
final class SampleLabels {
  private final Labels labels;
  private final int[] numbers;

  /** Refuses labels that do not fit the records, judging by the first {@code named} ids. */
  SampleLabels(Labels labels, int named, TrainingSample sample) {
    this.labels = labels;
    List<String> ids = IntStream.range(0, sample.size()).mapToObj(sample.ids()::text).toList();
    LabelledRecords records = new LabelledRecords(labels);
    ids.forEach(records::add);
    records.check(named);
    numbers = ids.stream().mapToInt(records::number).toArray();
  }

  boolean coversAllPairs() {
    return labels.coversAllPairs();
  }

  boolean listsPairs() {
    return labels.listsPairs();
  }

  /** Whether the labels judge every pair of two such records. */
  boolean judgesBlocksOf(int row) {
    return labels.coversAllPairs() || (!listsPairs() && numbers[row] != Labels.NONE);
  }

  void forEachListed(SampledPairs.Sink pairs) {
    int[] rows = new int[labels.size()];
    Arrays.fill(rows, -1);
    IntStream.range(0, numbers.length)
        .filter(row -> numbers[row] != Labels.NONE)
        .forEach(row -> rows[numbers[row]] = row);
    LongStream.concat(labels.listed(true), labels.listed(false))
        .sorted()
        .filter(pair -> rows[Labels.left(pair)] >= 0 && rows[Labels.right(pair)] >= 0)
        .forEach(
            pair ->
                pairs.accept(
                    rows[Labels.left(pair)], rows[Labels.right(pair)], LevelPattern.NO_RULE, 1, 1));
  }

  /** 1 for a match, 0 for none, and NaN if the labels do not say. */
  double judge(int left, int right) {
    Boolean match = labels.judge(numbers[left], numbers[right]);
    return match == null ? Double.NaN : match ? 1 : 0;
  }
}
