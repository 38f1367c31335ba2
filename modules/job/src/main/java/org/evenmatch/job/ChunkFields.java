package org.evenmatch.job;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** One chunk's nodes of a {@link FieldGraph}: at first none, then the keys', and then all. */
final class ChunkFields {
  private final FieldGraph graph;
  private final FieldEvaluator evaluator;
  private final RecordChunk chunk;
  private final Runnable check;
  private final BitSet truncated = new BitSet();
  private final BitSet undated = new BitSet();

  /** By node, a list for each row, made on first use. */
  private final @Nullable Column[] columns;

  /** The nodes so far. One that is no field of the job is dropped after its last use. */
  private final List<@Nullable DictionaryColumn> nodes = new ArrayList<>();

  ChunkFields(FieldGraph graph, FieldEvaluator evaluator, RecordChunk chunk, Runnable check) {
    this.graph = graph;
    this.evaluator = evaluator;
    this.chunk = chunk;
    this.check = check;
    columns = new Column[graph.size()];
  }

  /** The rows that have lost values in the nodes so far. */
  BitSet truncated() {
    return truncated;
  }

  /** The rows that a {@code date} step has left without a value, in the nodes so far. */
  BitSet undated() {
    return undated;
  }

  /** The columns of each rule's nodes, with their {@link LateKeys}. */
  Column[][] keyColumns(int[][] rules) {
    Column[][] found = Arrays.stream(rules).map(this::columns).toArray(Column[][]::new);
    LateKeys late = new LateKeys(graph, evaluator, chunk, check);
    truncated.stream().forEach(row -> late.derive(row, rules));
    for (int rule = 0; rule < rules.length; rule++) {
      for (int i = 0; i < rules[rule].length; i++) {
        found[rule][i] = late.complete(rules[rule][i], found[rule][i]);
      }
    }
    return found;
  }

  Column[] columns(int[] wanted) {
    Column[] found = new Column[wanted.length];
    for (int i = 0; i < wanted.length; i++) {
      found[i] = column(wanted[i]);
    }
    return found;
  }

  Column column(int node) {
    Column column = columns[node];
    if (column == null) {
      evaluateUpTo(node < graph.keyNodes() ? graph.keyNodes() : graph.size());
      check.run();
      column = Objects.requireNonNull(nodes.get(node)).rows();
      columns[node] = column;
    }
    return column;
  }

  private void evaluateUpTo(int end) {
    while (nodes.size() < end) {
      check.run();
      int node = nodes.size();
      int[] inputs = graph.inputs(node);
      DictionaryColumn[] columnsIn = new DictionaryColumn[inputs.length];
      for (int i = 0; i < inputs.length; i++) {
        columnsIn[i] = Objects.requireNonNull(nodes.get(inputs[i]));
      }
      DictionaryColumn result = evaluator.evaluate(node, chunk, columnsIn, truncated);
      nodes.add(result);
      if (graph.operation(node) instanceof FieldGraph.Normalize(DerivedField.Step step)
          && step.name().equals("date")) {
        noteUndated(columnsIn[0], result);
      }
      for (int input : inputs) {
        if (graph.lastUse(input) == node) {
          nodes.set(input, null);
        }
      }
    }
  }

  private void noteUndated(DictionaryColumn texts, DictionaryColumn days) {
    for (int row = 0; row < chunk.rows(); row++) {
      if (texts.lists().count(texts.code(row)) > 0 && days.lists().count(days.code(row)) == 0) {
        undated.set(row);
      }
    }
  }
}
