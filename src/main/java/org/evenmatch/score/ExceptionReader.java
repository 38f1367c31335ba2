package org.evenmatch.score;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;

/** Steps through the rows of exceptions that an {@link ExceptionWriter} packed for one page. */
final class ExceptionReader {
  private final OutcomeCounts counts = new OutcomeCounts();
  private final List<Layer> layers = new ArrayList<>();
  private final List<ByteReader> rowLists = new ArrayList<>();

  /** For each layer, the current row's list, and the last list that any row has had. */
  private final int[] lists;

  private final int[] newest;

  /** The outcomes' indexes in the reference row, and a copy to which exceptions are applied. */
  private final int[] reference;

  private final int[] row;

  /** What {@link #find} found. */
  private final int[] columns;

  private final int[] indexes;

  /** The layers are the rest of the packed bytes. */
  ExceptionReader(ByteReader packed, long[] outcomes, int width) {
    Arrays.stream(outcomes).forEach(counts::indexOf);
    while (packed.hasMore()) {
      rowLists.add(new ByteReader(Compression.decompress(packed.readSized())));
      layers.add(LayerCode.read(packed, width, counts));
    }
    lists = new int[layers.size()];
    newest = new int[lists.length];
    reference = new int[width];
    row = new int[width];
    columns = new int[width + 1];
    indexes = new int[width + 1];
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

  /** Finds the current row's exceptions, in no order, and returns their number. */
  int find() {
    for (int c = 0; c < lists.length; c++) {
      layers.get(c).apply(lists[c], row, true);
    }
    int count = 0;
    for (int c = 0; c < lists.length; c++) {
      Layer layer = layers.get(c);
      count =
          collect(layer.columns(), layer.start(lists[c], 0), layer.start(lists[c] + 1, 0), count);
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

  /** Restores some columns, and lists those that had another outcome. */
  private int collect(short[] changed, int from, int to, int listed) {
    int count = listed;
    for (int i = from; i < to; i++) {
      int column = changed[i];
      columns[count] = column;
      indexes[count] = row[column];
      count += -(row[column] ^ reference[column]) >>> 31;
      row[column] = reference[column];
    }
    return count;
  }
}
