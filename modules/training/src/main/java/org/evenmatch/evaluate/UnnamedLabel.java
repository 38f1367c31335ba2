package org.evenmatch.evaluate;

import java.util.BitSet;
import java.util.List;
import org.evenmatch.record.FieldNames;

/** Tells from all rows whether a header that names no label leaves it in doubt. */
final class UnnamedLabel {
  private List<String> first = List.of();
  private final BitSet filled = new BitSet();
  private final BitSet varying = new BitSet();
  private final BitSet withOtherValues = new BitSet();
  private final BitSet contradicting = new BitSet();

  void add(List<String> row, LabelColumns columns) {
    if (row.size() == 2 || columns.kind() == LabelColumns.Kind.ENTITIES) {
      return;
    }
    List<String> cells = row.stream().map(FieldNames::canonical).toList();
    first = first.isEmpty() ? cells : first;
    boolean match = Labels.YES.contains(cells.get(columns.label()));
    for (int column = 2; column < cells.size(); column++) {
      String cell = cells.get(column);
      if (column == columns.first()
          || column == columns.second()
          || columns.sources().contains(column)) {
        continue;
      }
      if (!cell.isEmpty()) {
        filled.set(column);
      }
      if (!cell.equals(first.get(column))) {
        varying.set(column);
      }
      if ((match ? Labels.NO : Labels.YES).contains(cell)) {
        contradicting.set(column);
      } else if (!cell.isEmpty() && !(match ? Labels.YES : Labels.NO).contains(cell)) {
        withOtherValues.set(column);
      }
    }
  }

  /**
   * True if a nameless column beside two ids has values, if the third column never varies but a
   * further one does, or if a further column varies between labels that contradict the third.
   */
  boolean isInDoubt(List<String> header, LabelColumns columns) {
    if (columns.kind() == LabelColumns.Kind.TRUE_PAIRS) {
      return !filled.isEmpty();
    }
    return !LabelColumns.LABELS.contains(FieldNames.canonical(header.get(columns.label())))
        && varying.stream()
            .anyMatch(
                column ->
                    !varying.get(columns.label())
                        || (contradicting.get(column) && !withOtherValues.get(column)));
  }
}
