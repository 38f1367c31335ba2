package org.evenmatch.analysis;

import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.Comparison;
import org.evenmatch.job.Condition;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;

/**
 * The compared lists that a block's key settles. All its members have the key's value in such a
 * list, and no other two values could give them a better level. So a record with many keys brings
 * only that.
 *
 * <pre>
 * choice := ((field + 1) element)* 0
 * </pre>
 */
final class SettledLists {
  /** For each field of each rule, the compared field that it settles, or -1. */
  private final int[][] settled;

  SettledLists(JobSpec job) {
    Preparer preparer = new Preparer(job);
    List<String> compared = job.model().fields();
    settled = new int[job.blocking().size()][];
    for (int rule = 0; rule < settled.length; rule++) {
      settled[rule] =
          job.blocking().get(rule).stream()
              .mapToInt(preparer::comparedAs)
              .map(field -> field >= 0 && equalIsBest(job, compared.get(field)) ? field : -1)
              .toArray();
    }
  }

  /** Writes which elements a row's key needs of these fields, which may be none. */
  void writeChoice(PreparedChunk prepared, Column[] fields, int row, int key, ByteWriter out) {
    int[] ofRule = settled[prepared.keys().rules()[key]];
    for (int part = 0; part < ofRule.length && fields.length > 0; part++) {
      if (ofRule[part] >= 0 && fields[ofRule[part]].count(row) > 1) {
        int element = prepared.keyElement(row, key, part);
        // A truncated list lacks the values of its late keys.
        if (element < fields[ofRule[part]].count(row)) {
          out.writeVar(ofRule[part] + 1L);
          out.writeVar(element);
        }
      }
    }
    out.writeVar(0);
  }

  /** Steps over a choice, and tells whether it shortens any list. */
  static boolean skipChoice(ByteReader in) {
    boolean shortens = false;
    for (; in.readVarInt() > 0; shortens = true) {
      in.readVar();
    }
    return shortens;
  }

  /** Fields that hold only the elements of a choice in this row. They are good for no other row. */
  static Column[] choose(Column[] fields, int row, ByteReader choice) {
    Column[] chosen = fields.clone();
    for (int field = choice.readVarInt() - 1; field >= 0; field = choice.readVarInt() - 1) {
      int[] rowStarts = new int[row + 2];
      rowStarts[row] = fields[field].rowStarts()[row] + choice.readVarInt();
      rowStarts[row + 1] = rowStarts[row] + 1;
      chosen[field] =
          new Column(row + 1, rowStarts, fields[field].valueStarts(), fields[field].bytes());
    }
    return chosen;
  }

  /** Whether equal values reach the first level that tests the field, in every comparison. */
  private static boolean equalIsBest(JobSpec job, String field) {
    return job.model().comparisons().stream()
        .flatMap(
            comparison ->
                comparison.levels().stream()
                    .filter(level -> comparison.fieldOf(level).equals(field))
                    .limit(1))
        .map(Comparison.Level::condition)
        .allMatch(
            condition ->
                switch (condition) {
                  case Condition.Exact _,
                      Condition.Edits _,
                      Condition.JaroWinkler _,
                      Condition.FirstWords _ ->
                      true;
                  case Condition.TokenJaccard _, Condition.TokenOverlap _, Condition.Within _ ->
                      false;
                });
  }
}
