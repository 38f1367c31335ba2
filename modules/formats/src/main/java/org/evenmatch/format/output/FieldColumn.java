package org.evenmatch.format.output;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A column of a table in which a row has any number of values.
 *
 * @param hasLists whether a row may have several. Only Parquet needs to know, for the column's
 *     type.
 */
public record FieldColumn(String name, boolean hasLists) {
  /**
   * The columns of some fields. A field that is named like one of the table's own columns gets
   * underscores before its name, until the name is free.
   */
  public static List<FieldColumn> after(List<String> own, List<String> fields, Set<String> lists) {
    List<FieldColumn> columns = new ArrayList<>();
    for (String field : fields) {
      String name = field;
      while (own.contains(field) && fields.contains(name)) {
        name = "_" + name;
      }
      columns.add(new FieldColumn(name, lists.contains(field)));
    }
    return columns;
  }
}
