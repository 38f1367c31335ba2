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
import org.jspecify.annotations.Nullable;

/**
 * Scores small blocks pair by pair, and tiles a comparison at a time. Rows are cut into strips.
 * Between two strips, each pair of distinct values is compared at most once.
 */
final class FastScorer implements Scorer {
  /** The most rows of a strip; a power of two. */
  static final int STRIP = 4096;

  /** Strips have a multiple of this many rows. */
  private static final int LEAST_STRIP = 64;

  /** A reader decodes a page from its start, so no page takes more of its writer's heap. */
  private static final long MOST_PAGE_BYTES = 8 << 20;

  /** The nanoseconds a place that each comparison's table and the packing take. */
  private static final double PLACE_COST = 0.06;

  /** For each comparison, its groups of rows and its comparers' indexes. */
  private record Strip(int first, int rows, RowGroups[] groups, Comparer.Indexed[][] indexes) {}

  private record Strips(List<Strip> strips, int size, long heapBytes, long scratchBytes)
      implements Rows {}

  /** For each comparison, the comparers of {@link Comparison#fields}. */
  private final Comparer[][] comparisons;

  private final Comparer[] comparers;
  private final long tableBytes;
  private final long pageBytes;
  private final PageWriter writer = new PageWriter();
  private final PairScorer pairs;

  /** Takes up to three quarters of {@code memory}, most of it only for tiles. */
  FastScorer(ScoreModel model, long memory) {
    tableBytes = memory / 2;
    pageBytes = Math.min(memory / 16, MOST_PAGE_BYTES);
    pairs = new PairScorer(model, memory / 2);
    Outcomes outcomes = new Outcomes(model);
    Measures measures = new Measures(memory / 8);
    List<String> fields = model.fields();
    comparisons = new Comparer[model.comparisons().size()][];
    for (int c = 0; c < comparisons.length; c++) {
      Comparison comparison = model.comparisons().get(c);
      long unit = outcomes.unit(c);
      comparisons[c] =
          comparison.fields().stream()
              .map(
                  field ->
                      new Comparer(
                          fields.indexOf(field),
                          comparison.levels().size(),
                          unit,
                          measures.of(comparison, field)))
              .toArray(Comparer[]::new);
    }
    comparers = Arrays.stream(comparisons).flatMap(Arrays::stream).toArray(Comparer[]::new);
  }

  @Override
  public void scorePairs(Column[] fields, int[] left, int[] right, int count, long[] outcomes) {
    pairs.score(fields, left, right, count, outcomes);
  }

  @Override
  public Rows prepare(Column[] fields) {
    int size = fields[0].rows();
    List<Strip> strips = new ArrayList<>();
    long heapBytes = 0;
    long scratchBytes = 0;
    for (int first = 0, most = STRIP; first < size; ) {
      int rows = Math.min(most, size - first);
      FieldValues[] values = new FieldValues[fields.length];
      for (int field = 0; field < fields.length; field++) {
        values[field] = FieldValues.of(fields[field], first, rows);
      }
      Strip strip = index(first, rows, values);
      if (most > LEAST_STRIP && tableBytes(strip) > tableBytes) {
        most /= 2;
        continue;
      }
      for (FieldValues field : values) {
        heapBytes += field.values().heapBytes();
      }
      for (int c = 0; c < comparisons.length; c++) {
        heapBytes += strip.groups[c].heapBytes();
        for (Comparer.Indexed index : strip.indexes[c]) {
          heapBytes += index.heapBytes();
          scratchBytes = Math.max(scratchBytes, index.scratchBytes());
        }
      }
      strips.add(strip);
      first += rows;
    }
    return new Strips(strips, size, heapBytes, scratchBytes);
  }

  /** For a strip with itself. With another, tables take no more than for the larger of the two. */
  private long tableBytes(Strip strip) {
    long bytes = 0;
    for (int c = 0; c < comparisons.length; c++) {
      bytes += LevelTable.heapBytes(comparisons[c][0].levels(), strip.groups[c].count());
    }
    return bytes;
  }

  private Strip index(int first, int rows, FieldValues[] values) {
    RowGroups[] groups = new RowGroups[comparisons.length];
    Comparer.Indexed[][] indexes = new Comparer.Indexed[comparisons.length][];
    for (int c = 0; c < comparisons.length; c++) {
      FieldValues[] tested = new FieldValues[comparisons[c].length];
      indexes[c] = new Comparer.Indexed[tested.length];
      for (int field = 0; field < tested.length; field++) {
        tested[field] = values[comparisons[c][field].field()];
        indexes[c][field] = comparisons[c][field].index(tested[field].values());
      }
      groups[c] = RowGroups.of(tested);
    }
    return new Strip(first, rows, groups, indexes);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void scoreTile(Rows left, Rows right, @Nullable Exclusions exclusions, PageSink pages) {
    for (Strip rows : ((Strips) left).strips) {
      for (Strip columns : ((Strips) right).strips) {
        SkippedPairs skips =
            new SkippedPairs(
                rows.first, columns.first, columns.rows, right.size(), rows == columns, exclusions);
        if ((left != right || rows.first <= columns.first) && skips.leavesPairs(rows.rows)) {
          score(rows, columns, skips, pages);
        }
      }
    }
  }

  private void score(Strip rows, Strip columns, SkippedPairs skips, PageSink pages) {
    List<Deviations> deviations = new ArrayList<>();
    for (int c = 0; c < comparisons.length; c++) {
      LevelTable table =
          new LevelTable(
              comparisons[c],
              rows.groups[c],
              rows.indexes[c],
              columns.groups[c],
              columns.indexes[c]);
      deviations.add(new Deviations(table, comparisons[c][0].unit()));
    }
    PageMaker maker = new PageMaker(deviations, rows.rows, columns.rows, skips, writer, pageBytes);
    while (maker.row() < rows.rows) {
      int first = maker.row();
      CodePage page = maker.nextPage();
      pages.accept(rows.first + first, maker.row() - first, columns.first, columns.rows, page);
    }
  }

  @Override
  public int[] order(Column[] fields) {
    return RowOrder.forScoring(fields, comparers);
  }

  @Override
  public int[] sortFields(Column[] sample, int blockSize) {
    return RowOrder.sortFields(sample, blockSize, comparers);
  }

  @Override
  public int[] sort(Column[] fields, int[] sortFields) {
    return RowOrder.forCutting(fields, comparers, sortFields);
  }

  @Override
  public double cost(Column[] fields) {
    int rows = Math.min(STRIP, fields[0].rows());
    int first = (fields[0].rows() - rows) / 2;
    double cost = PLACE_COST;
    for (Comparer comparer : comparers) {
      cost += PLACE_COST + comparer.cost(fields[comparer.field()], first, rows);
    }
    return cost;
  }
}
