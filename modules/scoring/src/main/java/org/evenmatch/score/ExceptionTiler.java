package org.evenmatch.score;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Comparer;
import org.evenmatch.score.measure.FieldValues;
import org.evenmatch.score.measure.Measures;

/**
 * Makes pages of reference rows and their exceptions, a comparison at a time. It counts pairs by
 * outcome, and touches only those that depart from their reference.
 */
final class ExceptionTiler implements Tiler<ExceptionTiler.Strip> {
  /** A reader decodes a page from its start, so no page takes more of its writer's heap. */
  private static final long MOST_PAGE_BYTES = 8 << 20;

  /** The nanoseconds a place that each comparison's table and the packing take. */
  private static final double PLACE_COST = 0.06;

  /** For each comparison, its groups of rows and its comparers' indexes. */
  record Strip(RowGroups[] groups, Comparer.Indexed[][] indexes) {}

  /** For each comparison, the comparers of {@link Comparison#fields}. */
  private final Comparer[][] comparisons;

  private final Comparer[] comparers;
  private final RowOrder order;
  private final long pageBytes;
  private final PageWriter writer = new PageWriter();

  ExceptionTiler(ScoreModel model, Measures measures, long memory) {
    Outcomes outcomes = new Outcomes(model);
    List<String> fields = model.fields();
    comparisons = new Comparer[model.comparisons().size()][];
    for (int c = 0; c < comparisons.length; c++) {
      Comparison comparison = model.comparisons().get(c);
      long unit = outcomes.unit(c);
      comparisons[c] =
          comparison.fields().stream()
              .map(field -> new Comparer(comparison, field, fields.indexOf(field), unit, measures))
              .toArray(Comparer[]::new);
    }
    comparers = Arrays.stream(comparisons).flatMap(Arrays::stream).toArray(Comparer[]::new);
    order = new RowOrder(comparers);
    pageBytes = Math.min(memory / 16, MOST_PAGE_BYTES);
  }

  /** With another strip, tables take no more than for the larger of the two with itself. */
  @Override
  public Indexed<Strip> index(Column[] fields, int firstRow, int rows) {
    FieldValues[] values = new FieldValues[fields.length];
    long heapBytes = 0;
    long scratchBytes = 0;
    long tableBytes = 0;
    for (int field = 0; field < fields.length; field++) {
      values[field] = FieldValues.of(fields[field], firstRow, rows);
      heapBytes += values[field].values().heapBytes();
    }
    RowGroups[] groups = new RowGroups[comparisons.length];
    Comparer.Indexed[][] indexes = new Comparer.Indexed[comparisons.length][];
    for (int c = 0; c < comparisons.length; c++) {
      FieldValues[] tested = new FieldValues[comparisons[c].length];
      indexes[c] = new Comparer.Indexed[tested.length];
      for (int field = 0; field < tested.length; field++) {
        tested[field] = values[comparisons[c][field].field()];
        indexes[c][field] = comparisons[c][field].index(tested[field].values());
        heapBytes += indexes[c][field].heapBytes();
        scratchBytes = Math.max(scratchBytes, indexes[c][field].scratchBytes());
      }
      groups[c] = RowGroups.of(tested);
      heapBytes += groups[c].heapBytes();
      tableBytes += LevelTable.heapBytes(comparisons[c][0].levels(), groups[c].count());
    }
    return new Indexed<>(new Strip(groups, indexes), heapBytes, scratchBytes, tableBytes);
  }

  @Override
  public void score(
      Strip left, int rows, Strip right, int columns, SkippedPairs skips, Pages pages) {
    List<Deviations> deviations = new ArrayList<>();
    for (int c = 0; c < comparisons.length; c++) {
      LevelTable table =
          new LevelTable(
              comparisons[c], left.groups[c], left.indexes[c], right.groups[c], right.indexes[c]);
      deviations.add(new Deviations(table, comparisons[c][0].unit()));
    }
    PageMaker maker = new PageMaker(deviations, rows, columns, skips, writer, pageBytes);
    while (maker.row() < rows) {
      int first = maker.row();
      CodePage page = maker.nextPage();
      pages.accept(first, maker.row() - first, page);
    }
  }

  @Override
  public int[] order(Column[] fields) {
    return order.forScoring(fields);
  }

  @Override
  public int[] sortFields(Column[] sample, int blockSize) {
    return order.sortFields(sample, blockSize);
  }

  @Override
  public int[] sort(Column[] fields, int[] sortFields) {
    return order.forCutting(fields, sortFields);
  }

  @Override
  public double cost(Column[] fields, int firstRow, int rows) {
    double cost = PLACE_COST;
    for (Comparer comparer : comparers) {
      cost += PLACE_COST + comparer.cost(fields[comparer.field()], firstRow, rows);
    }
    return cost;
  }
}
