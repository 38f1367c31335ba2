package org.evenmatch.score;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.score.measure.Measures;
import org.evenmatch.score.measure.Tests;
import org.jspecify.annotations.Nullable;

/**
 * Scores small blocks pair by pair, and tiles strip against strip. Between two strips, each pair of
 * distinct values is compared at most once.
 */
final class FastScorer implements Scorer {
  /** The most rows of a strip; a power of two. */
  static final int STRIP = Tests.MOST_ROWS;

  /** A model with more possible outcomes than this gets factored pages. */
  static final long FEW_OUTCOMES = 1 << 16;

  /** Strips have a multiple of this many rows. */
  private static final int LEAST_STRIP = 64;

  /** With less, the rows of one small block of MARC records might not fit together. */
  private static final long LEAST_PAIR_BYTES = 4 << 20;

  private record Strip(int first, int rows, Object indexed) {}

  private record Strips(List<Strip> strips, int size, long heapBytes, long scratchBytes)
      implements Rows {}

  private final long memory;
  private final long fewOutcomes;
  private final long tableBytes;
  private final ScoreModel model;
  private final long pairBytes;
  private double keptScore = Double.POSITIVE_INFINITY;

  // Each is made when it is first needed, as most scorers get only pairs or only tiles.
  private @Nullable PairScorer pairs;
  private @Nullable Tiler<?> tiler;

  /** Takes up to three quarters of {@code memory}, most of it only for tiles. */
  FastScorer(ScoreModel model, long memory) {
    this(model, memory, FEW_OUTCOMES);
  }

  FastScorer(ScoreModel model, long memory, long fewOutcomes) {
    tableBytes = memory / 2;
    this.model = model;
    pairBytes = Math.clamp(LEAST_PAIR_BYTES, memory / 8, memory / 2);
    this.memory = memory;
    this.fewOutcomes = fewOutcomes;
  }

  /** A tiler is only ever given the strips that its own kind made. */
  @SuppressWarnings("unchecked")
  private Tiler<Object> tiler() {
    if (tiler == null) {
      Measures measures = new Measures(memory / 8);
      tiler =
          new Outcomes(model).count() > fewOutcomes
              ? new FactoredTiler(model, measures, memory)
              : new ExceptionTiler(model, measures, memory);
    }
    return (Tiler<Object>) tiler;
  }

  @Override
  public void scorePairs(Column[] fields, int[] left, int[] right, int count, long[] outcomes) {
    if (pairs == null) {
      pairs = new PairScorer(model, pairBytes);
    }
    pairs.score(fields, left, right, count, outcomes);
  }

  @Override
  public Column[] pack(Column[] fields) {
    return tiler().pack(fields);
  }

  @Override
  public Rows prepare(Column[] fields) {
    Column[] packed = pack(fields);
    int size = fields[0].rows();
    List<Strip> strips = new ArrayList<>();
    long heapBytes = 0;
    long scratchBytes = 0;
    for (int first = 0, most = STRIP; first < size; ) {
      int rows = Math.min(most, size - first);
      Tiler.Indexed<?> indexed = tiler().index(packed, first, rows);
      if (most > LEAST_STRIP && indexed.tableBytes() > tableBytes) {
        // Tables grow at most with the square of the rows.
        double fitting = rows * Math.sqrt((double) tableBytes / indexed.tableBytes());
        most = Math.max(LEAST_STRIP, Integer.highestOneBit(Math.min(rows - 1, (int) fitting)));
        continue;
      }
      heapBytes += indexed.heapBytes();
      scratchBytes = Math.max(scratchBytes, indexed.scratchBytes());
      strips.add(new Strip(first, rows, indexed.strip()));
      first += rows;
    }
    return new Strips(strips, size, heapBytes, scratchBytes);
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void scoreTile(Rows left, Rows right, @Nullable Exclusions exclusions, PageSink pages) {
    tiler().keepFrom(keptScore);
    for (Strip rows : ((Strips) left).strips) {
      for (Strip columns : ((Strips) right).strips) {
        SkippedPairs skips =
            new SkippedPairs(
                rows.first, columns.first, columns.rows, right.size(), rows == columns, exclusions);
        if ((left != right || rows.first <= columns.first) && skips.leavesPairs(rows.rows)) {
          tiler()
              .score(
                  rows.indexed,
                  rows.rows,
                  columns.indexed,
                  columns.rows,
                  skips,
                  (first, count, page) ->
                      pages.accept(rows.first + first, count, columns.first, columns.rows, page));
        }
      }
    }
  }

  @Override
  public void keepFrom(double score) {
    keptScore = score;
  }

  @Override
  public int[] order(Column[] fields) {
    return tiler().order(fields);
  }

  @Override
  public int[] sortFields(Column[] sample, int blockSize) {
    return tiler().sortFields(sample, blockSize);
  }

  @Override
  public int[] sort(Column[] fields, int[] sortFields) {
    return tiler().sort(fields, sortFields);
  }

  @Override
  public double cost(Column[] fields) {
    int rows = Math.min(STRIP, fields[0].rows());
    return tiler().cost(pack(fields), (fields[0].rows() - rows) / 2, rows);
  }
}
