package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.measure.Dictionary;

/**
 * A lower bound on scores that needs only the fields with few distinct values. Records that agree
 * in all of those form a <i>group</i>, and one pair of two groups bounds all their pairs.
 */
final class ScoreFloor {
  private static final int FEW_VALUES = 64;

  private final ScoreModel model;
  private final Outcomes outcomes;
  private final IntArrayList groups;
  private final ByteWriter value = new ByteWriter();

  /** Whether each comparison reads only fields with few values. */
  private final boolean[] fixed;

  private final double[] leastWeights;

  ScoreFloor(ScoreModel model, ClassRecords records) {
    this.model = model;
    this.outcomes = new Outcomes(model);
    Dictionary[] values = firstValues(records);
    int[] narrow =
        IntStream.range(0, values.length).filter(f -> values[f].size() <= FEW_VALUES).toArray();
    Set<String> narrowNames =
        IntStream.of(narrow).mapToObj(model.fields()::get).collect(Collectors.toSet());
    groups = new IntArrayList(records.size());
    Dictionary seen = new Dictionary(FEW_VALUES);
    byte[] numbers = new byte[narrow.length];
    records.forEachBatch(
        (fields, rows) -> {
          for (int row = 0; row < rows; row++) {
            for (int i = 0; i < narrow.length; i++) {
              numbers[i] = (byte) number(fields[narrow[i]], row, values[narrow[i]]);
            }
            groups.add(seen.add(numbers, 0, numbers.length));
          }
        });
    fixed = new boolean[model.comparisons().size()];
    leastWeights = new double[fixed.length];
    for (int c = 0; c < fixed.length; c++) {
      Comparison comparison = model.comparisons().get(c);
      fixed[c] = narrowNames.containsAll(comparison.fields());
      leastWeights[c] =
          comparison.levels().stream()
              .mapToDouble(Comparison.Level::weight)
              .reduce(Math.min(0, comparison.otherwise()), Math::min);
    }
  }

  int group(int row) {
    return groups.getInt(row);
  }

  /** The least that any pair can score whose groups are those of a pair with this outcome. */
  double of(long outcome) {
    double floor = model.prior();
    for (int c = 0; c < fixed.length; c++) {
      floor += fixed[c] ? outcomes.weight(outcome, c) : leastWeights[c];
    }
    return floor;
  }

  /** Each field's distinct values, up to one more than few. */
  private Dictionary[] firstValues(ClassRecords records) {
    Dictionary[] values = new Dictionary[model.fields().size()];
    Arrays.setAll(values, _ -> new Dictionary(FEW_VALUES));
    records.forEachBatch(
        (fields, rows) -> {
          for (int field = 0; field < values.length; field++) {
            for (int row = 0; row < rows && values[field].size() <= FEW_VALUES; row++) {
              var _ = number(fields[field], row, values[field]);
            }
          }
        });
    return values;
  }

  private int number(Column field, int row, Dictionary values) {
    value.truncate(0);
    field.writeRow(row, value);
    return values.add(value.array(), 0, value.size());
  }
}
