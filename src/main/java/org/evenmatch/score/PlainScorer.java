package org.evenmatch.score;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** Scores every pair with the {@link ReferenceScorer}. */
final class PlainScorer implements Scorer {
  private static final int PAGE_PLACES = 1 << 20;

  private record Plain(Column[] fields, int size) implements Rows {
    @Override
    public long heapBytes() {
      return Arrays.stream(fields).mapToLong(f -> f.byteSize() + 4L * (size + f.values())).sum();
    }
  }

  private final ReferenceScorer reference;

  PlainScorer(ScoreModel model) {
    reference = new ReferenceScorer(model);
  }

  @Override
  public void scorePairs(Column[] fields, int[] left, int[] right, int count, long[] outcomes) {
    for (int i = 0; i < count; i++) {
      outcomes[i] = reference.outcome(fields, left[i], fields, right[i]);
    }
  }

  @Override
  public Rows prepare(Column[] fields) {
    return new Plain(fields, fields[0].rows());
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void scoreTile(Rows left, Rows right, @Nullable Exclusions exclusions, PageSink pages) {
    int columns = right.size();
    int step = Math.max(1, PAGE_PLACES / Math.max(1, columns));
    long[] skipped = new long[(columns + 63) / 64];
    for (int first = 0; first < left.size(); first += step) {
      int rows = Math.min(step, left.size() - first);
      long[] places = new long[rows * columns];
      for (int row = first; row < first + rows; row++) {
        Arrays.fill(skipped, 0);
        if (exclusions != null) {
          exclusions.mark(row, skipped);
        }
        for (int column = 0; column < columns; column++) {
          boolean skip =
              (left == right && column <= row) || (skipped[column >> 6] >>> column & 1) != 0;
          places[(row - first) * columns + column] =
              skip
                  ? SKIPPED
                  : reference.outcome(((Plain) left).fields, row, ((Plain) right).fields, column);
        }
      }
      pages.accept(first, rows, 0, columns, CodePage.of(places, places.length));
    }
  }

  @Override
  public int[] order(Column[] fields) {
    return IntStream.range(0, fields[0].rows()).toArray();
  }

  @Override
  public double cost(Column[] fields) {
    return 3000;
  }
}
