package org.evenmatch.score;

import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteWriter;

/**
 * Counts and packs the places of one page that have another outcome than their reference row, in a
 * {@link Correction} for each comparison. A value's exceptions are listed and coded once for all
 * its rows.
 */
final class ExceptionWriter {
  /** Stands for a row's list if no earlier row has it. Others are their number plus one. */
  static final int NEW_LIST = 0;

  private final Deviations[] comparisons;
  private final OutcomeCounts counts;
  private final Correction[] corrections;

  /** For each correction, each left group's list plus one, or 0 until it has one. */
  private final int[][] listOfGroup;

  /** For each correction, the list of each row so far. */
  private final ByteWriter[] rowLists;

  /** The outcomes' indexes in the reference row, and a copy to which exceptions are applied. */
  private final int[] reference;

  private final int[] row;

  /** The current row's list in each correction. */
  private final int[] lists;

  /** The last comparison is the cheapest to count, so it should have the most exceptions. */
  ExceptionWriter(List<Deviations> comparisons, int columns, OutcomeCounts counts) {
    this.comparisons = comparisons.toArray(Deviations[]::new);
    this.counts = counts;
    corrections = new Correction[this.comparisons.length];
    listOfGroup = new int[corrections.length][];
    rowLists = new ByteWriter[corrections.length];
    lists = new int[corrections.length];
    for (int c = 0; c < corrections.length; c++) {
      corrections[c] = new Correction(this.comparisons[c].changes(), counts);
      listOfGroup[c] = new int[this.comparisons[c].rows().count()];
      rowLists[c] = new ByteWriter();
    }
    reference = new int[corrections.length == 0 ? 0 : columns];
    row = new int[reference.length];
  }

  void setReference(OutcomeRuns runs) {
    for (int run = 0, column = 0; run < runs.count; column = runs.ends[run++]) {
      Arrays.fill(reference, column, runs.ends[run], counts.indexOf(runs.outcomes[run]));
    }
    System.arraycopy(reference, 0, row, 0, row.length);
  }

  /** Adds the page's next row, which is this one of its strip. */
  void addRow(int number, SkippedPairs skips) {
    for (int c = 0; c < corrections.length; c++) {
      lists[c] = listOf(c, number, skips);
    }
    Correction.count(corrections, lists, row, reference);
  }

  boolean isEmpty() {
    return Arrays.stream(corrections).allMatch(correction -> correction.size() == 0);
  }

  /** About what the page's exceptions take, up to its end. */
  long heapBytes() {
    long bytes = 0;
    for (Correction correction : corrections) {
      bytes += correction.heapBytes(counts.size());
    }
    return bytes;
  }

  /** Counts and writes the page's exceptions. */
  void writeTo(ByteWriter packed) {
    for (int c = 0; c < corrections.length; c++) {
      if (corrections[c].size() > 0) {
        corrections[c].updateCounts();
        PageWriter.pack(rowLists[c].array(), rowLists[c].size(), packed);
        CorrectionCode.write(corrections[c], row.length, packed);
      }
    }
  }

  private int listOf(int c, int number, SkippedPairs skips) {
    RowGroups rows = comparisons[c].rows();
    int group = rows.ofRow()[number];
    int known = listOfGroup[c][group];
    if (known > 0) {
      rowLists[c].writeVar(known);
      return known - 1;
    }
    Deviations.Listed listed = comparisons[c].list(number, comparisons[c].columns().rows());
    // Exceptions without a pair count for nothing, but a later row may have pairs there.
    if (skips.mayHaveAny() && rows.rows().next()[number] < 0) {
      listed.remove(skips.bits());
    }
    int list = corrections[c].add(listed.positions(), listed.ends());
    listOfGroup[c][group] = list + 1;
    rowLists[c].writeVar(list == 0 ? 1 : NEW_LIST);
    return list;
  }
}
