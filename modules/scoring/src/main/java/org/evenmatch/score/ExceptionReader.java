package org.evenmatch.score;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;

/** Steps through the rows of exceptions that an {@link ExceptionWriter} packed for one page. */
final class ExceptionReader {
  private final OutcomeCounts counts = new OutcomeCounts();
  private final Correction[] corrections;
  private final List<ByteReader> rowLists = new ArrayList<>();

  /** For each correction, the current row's list, and the last list that any row has had. */
  private final int[] lists;

  private final int[] newest;

  /** The outcomes' indexes in the reference row, and a copy to which exceptions are applied. */
  private final int[] reference;

  private final int[] row;

  /** What {@link #find} found. */
  private final int[] columns;

  private final int[] indexes;

  /** The corrections are the rest of the packed bytes. */
  ExceptionReader(ByteReader packed, long[] outcomes, int width) {
    Arrays.stream(outcomes).forEach(counts::indexOf);
    List<Correction> read = new ArrayList<>();
    while (packed.hasMore()) {
      rowLists.add(new ByteReader(Compression.decompress(packed.readSized())));
      read.add(CorrectionCode.read(packed, width, counts));
    }
    corrections = read.toArray(Correction[]::new);
    lists = new int[corrections.length];
    newest = new int[lists.length];
    reference = new int[width];
    row = new int[width];
    columns = new int[width];
    indexes = new int[width];
  }

  /** Takes a run of the next rows' reference. */
  void setReference(int first, int end, int index) {
    Arrays.fill(reference, first, end, index);
    Arrays.fill(row, first, end, index);
  }

  void nextRow() {
    for (int c = 0; c < lists.length; c++) {
      int stored = rowLists.get(c).readVarInt();
      lists[c] = stored == ExceptionWriter.NEW_LIST ? ++newest[c] : stored - 1;
    }
  }

  /** Notes the current row's exceptions for {@link #addCounts}. */
  void count() {
    Correction.count(corrections, lists, row, reference);
  }

  /** Moves the noted places from their references' counts to their own. */
  void addCounts(int[] places) {
    Arrays.stream(corrections).forEach(Correction::updateCounts);
    // An outcome that the page does not list is past the end of its counts, and fails here.
    for (int index = 0; index < counts.size(); index++) {
      places[index] += counts.count(index);
    }
  }

  /**
   * Finds those of the current row's exceptions, in no order, whose outcome has another class than
   * their reference's. Returns their number.
   */
  int find(int[] classOfOutcome) {
    for (int c = 0; c < lists.length; c++) {
      corrections[c].change(lists[c], row);
    }
    int count = 0;
    for (int c = 0; c < lists.length; c++) {
      count = collect(corrections[c], lists[c], classOfOutcome, count);
    }
    return count;
  }

  int column(int exception) {
    return columns[exception];
  }

  /** The index of an exception's outcome. */
  int index(int exception) {
    return indexes[exception];
  }

  /** The index of the reference's outcome in a column. */
  int reference(int column) {
    return reference[column];
  }

  /** Restores a list's columns, and lists those that had another class. */
  private int collect(Correction correction, int list, int[] classOfOutcome, int listed) {
    short[] changed = correction.columns();
    int count = listed;
    for (int i = correction.start(list, 0), end = correction.start(list + 1, 0); i < end; i++) {
      int column = changed[i];
      int index = row[column];
      row[column] = reference[column];
      if (classOfOutcome[index] != classOfOutcome[reference[column]]) {
        columns[count] = column;
        indexes[count++] = index;
      }
    }
    return count;
  }
}
