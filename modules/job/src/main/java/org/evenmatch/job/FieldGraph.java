package org.evenmatch.job;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** How a job's fields are derived, step by step. Fields that begin alike share those nodes. */
final class FieldGraph {
  /** One column to compute, from the earlier nodes that are its inputs. */
  private record Node(Operation operation, List<Integer> inputs) {}

  sealed interface Operation {}

  record Load(String field) implements Operation {}

  record Pool() implements Operation {}

  record Join() implements Operation {}

  record Normalize(DerivedField.Step step) implements Operation {}

  private static final DerivedField.Step PRESENT = new DerivedField.Step("present", 0);

  private final JobSpec job;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<Node, Integer> numbers = new HashMap<>();
  private final Map<String, Integer> nodeOfField = new HashMap<>();

  /** By node, the first field that needs it. */
  private final List<String> names = new ArrayList<>();

  private final int keyNodes;
  private final int[][] inputsOf;
  private final int[] lastUses;

  FieldGraph(JobSpec job) {
    this.job = job;
    job.blocking().forEach(rule -> rule.forEach(this::plan));
    keyNodes = nodes.size();
    job.model().fields().forEach(this::plan);
    inputsOf = new int[nodes.size()][];
    lastUses = new int[nodes.size()];
    for (int node = 0; node < inputsOf.length; node++) {
      inputsOf[node] = nodes.get(node).inputs().stream().mapToInt(Integer::intValue).toArray();
      for (int input : inputsOf[node]) {
        lastUses[input] = node;
      }
    }
    job.usedFields().forEach(field -> lastUses[nodeOf(field)] = Integer.MAX_VALUE);
  }

  int size() {
    return nodes.size();
  }

  /** The keys need exactly the nodes below this number. */
  int keyNodes() {
    return keyNodes;
  }

  Operation operation(int node) {
    return nodes.get(node).operation();
  }

  int[] inputs(int node) {
    return inputsOf[node];
  }

  /** The last node that reads this one. For a field that the job uses, it is past all nodes. */
  int lastUse(int node) {
    return lastUses[node];
  }

  /** The most nodes that are computed and not yet past their last use. */
  int mostHeld() {
    int[] dropped = new int[size()];
    int held = 0;
    int most = 0;
    for (int node = 0; node < size(); node++) {
      if (lastUses[node] < size()) {
        dropped[lastUses[node]]++;
      }
      most = Math.max(most, ++held);
      held -= dropped[node];
    }
    return most;
  }

  String name(int node) {
    return names.get(node);
  }

  /** The last node of a field that the job uses. */
  int nodeOf(String field) {
    return Objects.requireNonNull(nodeOfField.get(field), field);
  }

  int[] nodesOf(List<String> fields) {
    return fields.stream().mapToInt(this::nodeOf).toArray();
  }

  /**
   * The nodes whose values become keys one by one, as identifiers do. No join multiplies them and
   * only equality compares them, so a long list of them costs no more than its length.
   */
  BitSet keyLists() {
    BitSet keyed = new BitSet();
    BitSet costly = new BitSet();
    job.blocking().forEach(rule -> rule.forEach(field -> keyed.set(nodeOf(field))));
    for (Comparison comparison : job.model().comparisons()) {
      comparison.levels().stream()
          .filter(level -> !(level.condition() instanceof Condition.Exact))
          .forEach(level -> costly.set(nodeOf(comparison.fieldOf(level))));
    }

    for (int node = size() - 1; node >= 0; node--) {
      for (int input : operation(node).equals(new Normalize(PRESENT)) ? new int[0] : inputs(node)) {
        keyed.set(input, keyed.get(input) || keyed.get(node));
        costly.set(input, costly.get(input) || costly.get(node) || operation(node) instanceof Join);
      }
    }
    keyed.andNot(costly);
    return keyed;
  }

  /** For each node, how many others depend on it. */
  int[] dependents() {
    BitSet[] reached = new BitSet[size()];
    int[] counts = new int[size()];
    for (int node = 0; node < size(); node++) {
      reached[node] = new BitSet();
      for (int input : inputs(node)) {
        reached[node].or(reached[input]);
        reached[node].set(input);
      }
      BitSet all = reached[node];
      for (int earlier = all.nextSetBit(0); earlier >= 0; earlier = all.nextSetBit(earlier + 1)) {
        counts[earlier]++;
      }
    }
    return counts;
  }

  private int plan(String name) {
    Integer planned = nodeOfField.get(name);
    if (planned != null) {
      return planned;
    }
    DerivedField field =
        job.fields().getOrDefault(name, new DerivedField(List.of(name), List.of()));
    List<Integer> inputs = new ArrayList<>();
    for (String from : field.from()) {
      inputs.add(from.equals(name) ? share(name, new Load(name), List.of()) : plan(from));
    }
    if (inputs.size() > 1 && field.steps().indexOf(PRESENT) == 0) {
      // Whether a pool or a join has a value depends only on whether its inputs have one.
      inputs.replaceAll(input -> share(name, new Normalize(PRESENT), List.of(input)));
    }
    int node =
        inputs.size() == 1
            ? inputs.getFirst()
            : share(name, field.joined() ? new Join() : new Pool(), inputs);
    for (DerivedField.Step step : field.steps()) {
      node = share(name, new Normalize(step), List.of(node));
    }
    nodeOfField.put(name, node);
    return node;
  }

  private int share(String name, Operation operation, List<Integer> inputs) {
    return numbers.computeIfAbsent(
        new Node(operation, inputs),
        node -> {
          nodes.add(node);
          names.add(name);
          return nodes.size() - 1;
        });
  }
}
