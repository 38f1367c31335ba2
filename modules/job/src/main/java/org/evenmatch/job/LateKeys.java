package org.evenmatch.job;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;

/**
 * The keys of the values that {@code oversized: truncate} leaves out of a loaded list. They are
 * derived from one slice of the list at a time, so they need no more heap than the first ones.
 */
final class LateKeys {
  private final FieldGraph graph;
  private final FieldEvaluator evaluator;
  private final RecordChunk chunk;
  private final Runnable check;

  /** By row, each later slice's columns of the rules' nodes. */
  private final Map<Integer, List<Map<Integer, Column>>> slices = new HashMap<>();

  private final Map<Integer, Column> completed = new HashMap<>();

  LateKeys(FieldGraph graph, FieldEvaluator evaluator, RecordChunk chunk, Runnable check) {
    this.graph = graph;
    this.evaluator = evaluator;
    this.chunk = chunk;
    this.check = check;
  }

  /** Derives the later slices of a row, if a list that its keys need has any. */
  void derive(int row, int[][] rules) {
    Map<String, List<Column>> lists = new HashMap<>();
    for (int node = 0; node < graph.keyNodes(); node++) {
      if (graph.operation(node) instanceof FieldGraph.Load(String field)) {
        lists.put(field, slice(chunk.field(field), row, evaluator.mostRowBytes(node)));
      }
    }
    int count = lists.values().stream().mapToInt(List::size).max().orElse(0);
    Column id = Column.of(List.of(List.of(chunk.ids().text(row))));
    for (int slice = 1; slice < count; slice++) {
      Map<String, Column> fields = new HashMap<>();
      for (var list : lists.entrySet()) {
        fields.put(list.getKey(), list.getValue().get(slice < list.getValue().size() ? slice : 0));
      }
      ChunkFields derived =
          new ChunkFields(graph, evaluator, new RecordChunk(id, fields, new BitSet()), check);
      Map<Integer, Column> columns = new HashMap<>();
      for (int[] rule : rules) {
        for (int node : rule) {
          columns.put(node, derived.column(node));
        }
      }
      slices.computeIfAbsent(row, _ -> new ArrayList<>()).add(columns);
    }
  }

  /** A row's values in order, as columns of one row that fit unless they have one value. */
  private static List<Column> slice(Column list, int row, long mostBytes) {
    List<Column> parts = new ArrayList<>();
    int end = list.rowStarts()[row + 1];
    int value = list.rowStarts()[row];
    do {
      ColumnBuilder part = new ColumnBuilder();
      for (int first = value;
          value < end && (value == first || list.start(value + 1) - list.start(first) <= mostBytes);
          value++) {
        part.add(list.bytes(), list.start(value), list.length(value));
      }
      part.endRow();
      parts.add(part.build());
    } while (value < end);
    return parts;
  }

  /** A node's column, with each row's late values behind its others. */
  Column complete(int node, Column first) {
    return slices.isEmpty() ? first : completed.computeIfAbsent(node, _ -> unite(node, first));
  }

  private Column unite(int node, Column first) {
    FieldBuilder all = new FieldBuilder(first);
    for (int row = 0; row < first.rows(); row++) {
      all.addRow(first, row);
      slices
          .getOrDefault(row, List.of())
          .forEach(slice -> all.addRow(Objects.requireNonNull(slice.get(node)), 0));
      all.endRow();
    }
    return all.build();
  }
}
