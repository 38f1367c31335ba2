package org.evenmatch.entity.split;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
  private final int[] groups;

  /** Whether each comparison reads only fields with few values. */
  private final boolean[] fixed;

  private final double[] leastWeights;

  /** Takes the compared fields of so many records. */
  ScoreFloor(ScoreModel model, Column[] fields, int rows) {
    this.model = model;
    this.outcomes = new Outcomes(model);
    List<Column> narrow = new ArrayList<>();
    Set<String> narrowNames = new HashSet<>();
    for (int field = 0; field < fields.length; field++) {
      if (IntStream.of(number(List.of(fields[field]), rows)).allMatch(n -> n < FEW_VALUES)) {
        narrow.add(fields[field]);
        narrowNames.add(model.fields().get(field));
      }
    }
    groups = number(narrow, rows);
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
    return groups[row];
  }

  /** The least that any pair can score whose groups are those of a pair with this outcome. */
  double of(long outcome) {
    double floor = model.prior();
    for (int c = 0; c < fixed.length; c++) {
      floor += fixed[c] ? outcomes.weight(outcome, c) : leastWeights[c];
    }
    return floor;
  }

  /** Gives the same number to rows that are equal in these fields. */
  private static int[] number(List<Column> fields, int rows) {
    Dictionary seen = new Dictionary(FEW_VALUES);
    ByteWriter values = new ByteWriter();
    int[] numbers = new int[rows];
    for (int row = 0; row < rows; row++) {
      values.truncate(0);
      for (Column field : fields) {
        field.writeRow(row, values);
      }
      numbers[row] = seen.add(values.array(), 0, values.size());
    }
    return numbers;
  }
}
