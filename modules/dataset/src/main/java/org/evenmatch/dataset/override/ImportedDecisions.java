package org.evenmatch.dataset.override;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a table of decisions does to those that stand.
 *
 * @param added in the table's order
 * @param replaced the standing decisions that end
 */
public record ImportedDecisions(List<Decision> added, List<Decision> replaced) {
  /**
   * The last row on some records counts, and is left out if it stands already. So a table changes
   * nothing the second time. Throws BAD_INPUT if the result would contradict itself.
   *
   * @param rows a time of 0 and an empty text are not stated
   * @param now the time of the rows without one
   */
  public static ImportedDecisions of(Collection<Decision> standing, List<Decision> rows, long now) {
    Map<Set<List<String>>, Decision> latest = new LinkedHashMap<>();
    for (Decision row : rows) {
      latest.remove(row.sides());
      latest.put(row.sides(), row);
    }
    List<Decision> kept = new ArrayList<>();
    List<Decision> replaced = new ArrayList<>();
    for (Decision old : standing) {
      Decision row = latest.get(old.sides());
      if (row == null || repeats(row.note(), old.note())) {
        latest.remove(old.sides());
        kept.add(old);
      } else {
        replaced.add(old);
      }
    }
    List<Decision> added =
        latest.values().stream().map(row -> row.note().time() == 0 ? row.at(now) : row).toList();
    DecisionGraph.requireConsistent(Stream.concat(kept.stream(), added.stream()).toList());
    return new ImportedDecisions(added, replaced);
  }

  private static boolean repeats(Decision.Note row, Decision.Note old) {
    return row.kind() == old.kind()
        && (row.time() == 0 || row.time() == old.time())
        && (row.by().isEmpty() || row.by().equals(old.by()))
        && (row.reason().isEmpty() || row.reason().equals(old.reason()));
  }
}
