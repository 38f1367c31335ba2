package org.evenmatch.format.chunk;

import org.evenmatch.format.RecordSink;

/**
 * Numbers the rows of a table that has no ids, such as a file of labels, if its sink asks for that.
 */
final class RowNumbers {
  private final boolean wanted;
  private long rows;

  RowNumbers(RecordSink sink) {
    wanted = sink.numbersRows();
  }

  boolean areWanted() {
    return wanted;
  }

  /** Gives the staged record the next number as its id. */
  void stage(ChunkBuilder records) {
    if (wanted) {
      records.add(records.id(), Long.toString(++rows));
    }
  }
}
