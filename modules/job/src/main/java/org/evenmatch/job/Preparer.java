package org.evenmatch.job;

import java.util.stream.IntStream;
import org.evenmatch.record.RecordChunk;

/** Applies a job's normalizers to chunks of records. An instance serves one thread. */
public final class Preparer {
  private final JobSpec job;
  private final FieldGraph graph;
  private final FieldEvaluator evaluator;
  private final int[] comparedNodes;
  private final int[][] ruleNodes;
  private final int growth;

  public Preparer(JobSpec job) {
    this.job = job;
    graph = new FieldGraph(job);
    evaluator = new FieldEvaluator(graph, job);
    comparedNodes = graph.nodesOf(job.model().fields());
    ruleNodes = job.blocking().stream().map(graph::nodesOf).toArray(int[][]::new);
    growth = Math.max(1, Math.ceilDiv(graph.mostHeld(), Math.max(1, job.loadedFields().size())));
  }

  /** The most columns that it holds at once for each loaded one, rounded up. */
  public int growth() {
    return growth;
  }

  /** The compared field that has this field's values, or -1. */
  public int comparedAs(String field) {
    return comparedAt(graph.nodeOf(field));
  }

  /** The compared field whose values this field's are, or are prefixes of; -1 if there is none. */
  public int comparedWithPrefix(String field) {
    int node = graph.nodeOf(field);
    while (comparedAt(node) < 0
        && graph.operation(node) instanceof FieldGraph.Normalize(DerivedField.Step step)
        && step.name().equals("prefix")) {
      node = graph.inputs(node)[0];
    }
    return comparedAt(node);
  }

  private int comparedAt(int node) {
    return IntStream.range(0, comparedNodes.length)
        .filter(field -> comparedNodes[field] == node)
        .findFirst()
        .orElse(-1);
  }

  /** The result stays valid after later calls. It reads the chunk, and may share its columns. */
  public PreparedChunk prepare(RecordChunk chunk) {
    return prepare(chunk, () -> {});
  }

  /** Runs {@code check} before each column, so that a task stops before it has filled the heap. */
  public PreparedChunk prepare(RecordChunk chunk, Runnable check) {
    return new PreparedChunk(this, chunk.ids(), new ChunkFields(graph, evaluator, chunk, check));
  }

  JobSpec job() {
    return job;
  }

  FieldGraph graph() {
    return graph;
  }

  int[] comparedNodes() {
    return comparedNodes;
  }

  int[][] ruleNodes() {
    return ruleNodes;
  }
}
