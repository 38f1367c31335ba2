package org.evenmatch.format.output;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.WriterConfig;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.record.Column;

/** The values of a {@link FieldColumn} in the rows that wait to be written. */
final class ParquetField {
  private final FieldColumn column;
  private final List<byte[]> values = new ArrayList<>();
  private final IntArrayList starts = IntArrayList.of(0);
  private int longest;

  ParquetField(FieldColumn column, FileSchema.Builder schema) {
    this.column = column;
    LogicalType text = new LogicalType.StringType();
    if (column.hasLists()) {
      schema.list(
          column.name(),
          RepetitionType.REQUIRED,
          element -> element.primitive(text, RepetitionType.REQUIRED));
    } else {
      schema.primitive(column.name(), text, RepetitionType.OPTIONAL);
    }
  }

  /**
   * The library takes no empty name, and finds a list only by its dotted path, which may also be
   * that of another list's inner parts. Such a column gets underscores before its name.
   */
  static List<FieldColumn> addressable(List<FieldColumn> columns) {
    Set<String> names = new HashSet<>();
    Set<String> inner = new HashSet<>();
    for (FieldColumn column : columns) {
      names.add(column.name());
      if (column.hasLists()) {
        inner.addAll(innerPaths(column.name()));
      }
    }
    List<FieldColumn> named = new ArrayList<>();
    for (FieldColumn column : columns) {
      String name = column.name();
      if (name.isEmpty() || (column.hasLists() && inner.contains(name))) {
        while (names.contains(name)
            || inner.contains(name)
            || !Collections.disjoint(names, innerPaths(name))) {
          name = "_" + name;
        }
        names.add(name);
        inner.addAll(innerPaths(name));
      }
      named.add(new FieldColumn(name, column.hasLists()));
    }
    return named;
  }

  private static List<String> innerPaths(String list) {
    return List.of(list + ".list", list + ".list.element");
  }

  /** Returns the bytes that the row adds. */
  int add(Column source, int row) {
    if (!column.hasLists() && source.count(row) > 1) {
      throw new IllegalArgumentException(column.name() + " has no room for a list");
    }
    int bytes = 0;
    for (int value = source.rowStarts()[row]; value < source.rowStarts()[row + 1]; value++) {
      values.add(Arrays.copyOfRange(source.bytes(), source.start(value), source.start(value + 1)));
      bytes += source.length(value);
      longest = Math.max(longest, source.length(value));
    }
    starts.add(values.size());
    return bytes;
  }

  /** The most bytes of one value that the footer quotes. */
  int quoted() {
    return Math.min(longest, WriterConfig.DEFAULT_STATISTICS_TRUNCATION_LENGTH);
  }

  /** Moves the rows into a batch, as its column with this number. */
  void drain(ColumnBatch batch, int number) {
    if (column.hasLists()) {
      batch.list(column.name(), starts.toIntArray());
      batch.bytes(number, values.toArray(byte[][]::new));
    } else {
      byte[][] cells = new byte[starts.size() - 1][];
      boolean[] nulls = new boolean[cells.length];
      for (int row = 0; row < cells.length; row++) {
        nulls[row] = starts.getInt(row) == starts.getInt(row + 1);
        cells[row] = nulls[row] ? new byte[0] : values.get(starts.getInt(row));
      }
      batch.bytes(number, cells, nulls);
    }
    values.clear();
    starts.size(1);
  }
}
