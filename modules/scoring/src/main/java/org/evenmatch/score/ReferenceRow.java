package org.evenmatch.score;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** A row's outcomes if it had no exceptions, for one band of rows after another. */
final class ReferenceRow {
  private final List<Deviations> comparisons;

  /** The comparisons that are in the references, in one of two forms. */
  private final List<DenseChanges> dense = new ArrayList<>();

  private final List<Deviations> sparse = new ArrayList<>();

  /** For each sparse comparison, the bands of each right group. */
  private final List<Positions> bandsOfGroups = new ArrayList<>();

  /** Each band's first column, and then the end of the last. */
  private final int[] bandStarts;

  /** Each band's outcome if every comparison had its usual level, or lacked its field. */
  private final long[] usual;

  /** The comparisons whose field each band lacks, and those for the row of {@link #usual}. */
  private final long[] lackingInBand;

  private long lacking;

  /** A bit for each band in which {@link #usual} may change, and for the first and the end. */
  private final long[] usualStarts;

  private final long[] outcomes;

  /** The bands that may begin a run, as bits and as a list. Only they differ from the usual. */
  private final long[] changed;

  private final int[] listed;
  private int listedCount;
  private final OutcomeRuns runs;

  ReferenceRow(List<Deviations> comparisons, PageLayout layout, int columns, long denseBytes) {
    this.comparisons = comparisons;
    BitSet starts = layout.columnBands();
    int bands = starts.cardinality();
    bandStarts = new int[bands + 1];
    for (int band = 1; band < bands; band++) {
      bandStarts[band] = starts.nextSetBit(bandStarts[band - 1] + 1);
    }
    bandStarts[bands] = columns;
    usual = new long[bands];
    outcomes = new long[bands];
    changed = new long[bands / Long.SIZE + 1];
    usualStarts = new long[changed.length];
    listed = new int[bands + 1 + SetBits.PADDING];
    runs = new OutcomeRuns(bands);
    long room = denseBytes;
    for (Deviations comparison : layout.inReferences()) {
      Positions positions = bandsOfGroups(comparison.columns());
      long bytes = DenseChanges.heapBytes(comparison, bands);
      if (bytes <= room && DenseChanges.pays(comparison, layout.rowBands().cardinality())) {
        room -= bytes;
        dense.add(new DenseChanges(comparison, positions));
      } else {
        sparse.add(comparison);
        bandsOfGroups.add(positions);
      }
    }
    lackingInBand = new long[bands];
    Arrays.setAll(lackingInBand, band -> lacking(Deviations::columns, bandStarts[band]));
    for (int band = 0; band <= bands; band++) {
      if (band == 0 || band == bands || lackingInBand[band] != lackingInBand[band - 1]) {
        usualStarts[band >> 6] |= 1L << band;
      }
    }
    // It starts at a row that lacks every field.
    lacking = (1L << comparisons.size()) - 1;
    Arrays.fill(usual, comparisons.stream().mapToLong(Deviations::missingPart).sum());
    System.arraycopy(usual, 0, outcomes, 0, bands);
  }

  private Positions bandsOfGroups(RowGroups columns) {
    int[] groups = new int[outcomes.length];
    Arrays.setAll(groups, band -> columns.ofRow()[bandStarts[band]]);
    return Positions.of(columns.count(), groups);
  }

  void moveTo(int row) {
    if (dense.isEmpty()) {
      moveChangedBands(row);
    } else {
      moveAllBands(row);
    }
  }

  private void moveAllBands(int row) {
    findUsual(row);
    System.arraycopy(usual, 0, outcomes, 0, usual.length);
    for (DenseChanges comparison : dense) {
      comparison.apply(row, outcomes);
    }
    applySparse(row);
    runs.join(outcomes, 0, outcomes.length);
    for (int run = 0; run < runs.count; run++) {
      runs.ends[run] = bandStarts[runs.ends[run]];
    }
  }

  private void applySparse(int row) {
    for (int c = 0; c < sparse.size(); c++) {
      sparse.get(c).apply(row, bandsOfGroups.get(c), outcomes, changed);
    }
  }

  private void moveChangedBands(int row) {
    for (int i = 0; i < listedCount; i++) {
      outcomes[listed[i]] = usual[listed[i]];
    }
    findUsual(row);
    applySparse(row);
    long carry = 0;
    for (int word = 0; word < changed.length; word++) {
      long bits = changed[word];
      changed[word] = bits | bits << 1 | carry | usualStarts[word];
      carry = bits >>> 63;
    }
    listedCount = SetBits.drain(changed, listed) - 1;
    findRuns();
  }

  OutcomeRuns runs() {
    return runs;
  }

  private void findRuns() {
    int run = 0;
    long last = outcomes[0];
    for (int i = 0; i < listedCount; i++) {
      long outcome = outcomes[listed[i]];
      run += OutcomeRuns.differ(outcome, last);
      runs.outcomes[run] = last = outcome;
      runs.ends[run] = bandStarts[listed[i + 1]];
    }
    runs.count = run + 1;
  }

  private void findUsual(int row) {
    long lackingNow = lacking(Deviations::rows, row);
    if (lackingNow == lacking) {
      return;
    }
    for (long toggled = lacking ^ lackingNow; toggled != 0; toggled &= toggled - 1) {
      int c = Long.numberOfTrailingZeros(toggled);
      long toMissing = comparisons.get(c).missingPart() - comparisons.get(c).usualPart();
      long change = (lackingNow >> c & 1) != 0 ? toMissing : -toMissing;
      for (int band = 0; band < usual.length; band++) {
        usual[band] += change & ((lackingInBand[band] >>> c & 1) - 1);
      }
    }
    lacking = lackingNow;
    System.arraycopy(usual, 0, outcomes, 0, usual.length);
  }

  /** A bit for each comparison whose field a row lacks. Outcomes have room for at most 62. */
  private long lacking(Function<Deviations, RowGroups> side, int row) {
    long bits = 0;
    for (int c = 0; c < comparisons.size(); c++) {
      bits |= side.apply(comparisons.get(c)).ofRow()[row] == RowGroups.MISSING ? 1L << c : 0;
    }
    return bits;
  }
}
