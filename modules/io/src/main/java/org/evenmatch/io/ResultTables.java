package org.evenmatch.io;

import java.io.OutputStream;
import java.util.List;
import org.evenmatch.format.output.ParallelRows;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.record.Column;
import org.evenmatch.result.PairBatch;

/** The tables of pairs and of entities. */
public final class ResultTables {
  private ResultTables() {}

  /** Starts a table of pairs, told whether most ids recur dozens of times. */
  public static RowWriter openPairs(TableFormat format, boolean idsRecur, OutputStream out) {
    return format.open(List.of("id_l", "id_r"), "score", idsRecur, out);
  }

  public static RowWriter openEntities(TableFormat format, OutputStream out) {
    return format.open(List.of("id", "entity_id"), null, out);
  }

  public static void writePairs(PairBatch batch, RowWriter rows) {
    writePairs(batch, 0, batch.size(), rows);
  }

  public static void writePairs(PairBatch batch, ParallelRows rows) {
    for (int at = 0; at < batch.size(); at += ParallelRows.PAGE_ROWS) {
      int first = at;
      int end = Math.min(batch.size(), first + ParallelRows.PAGE_ROWS);
      rows.add(end - first, to -> writePairs(batch, first, end, to));
    }
  }

  private static void writePairs(PairBatch batch, int first, int end, RowWriter rows) {
    for (int i = first; i < end; i++) {
      write(batch.ids(), batch.left()[i], rows);
      write(batch.ids(), batch.right()[i], rows);
      rows.number(batch.scores()[i]);
      rows.endRow();
    }
  }

  public static void writeEntities(Column ids, Column entityIds, RowWriter rows) {
    for (int row = 0; row < ids.rows(); row++) {
      write(ids, row, rows);
      write(entityIds, row, rows);
      rows.endRow();
    }
  }

  private static void write(Column column, int value, RowWriter rows) {
    rows.text(column.bytes(), column.start(value), column.length(value));
  }
}
