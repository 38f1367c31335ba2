package org.evenmatch.job;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * Computes the nodes of a {@link FieldGraph}, once for each distinct list where lists repeat.
 * Whether they do is learned from earlier chunks, and changes only the time that it takes. An
 * instance serves one thread.
 */
final class FieldEvaluator {
  /** Fewer lists are not worth a search for equal ones. */
  private static final int FEWEST_LISTS = 16;

  /** A search, and copying lists back to their rows, cost about as much as this many steps. */
  private static final int SEARCH_STEPS = 2;

  /** After a search that did not pay, a node goes without one for this many chunks. */
  private static final int PAUSE = 31;

  /**
   * What a job that truncates reads of a record's field, or of each value of {@link
   * FieldGraph#keyLists}. No ISO 2709 record has more in all.
   */
  private static final int MOST_LOADED_BYTES = 100_000;

  private final FieldGraph graph;
  private final int[] dependents;
  private final int[] pauses;
  private final boolean truncates;
  private final BitSet keyLists;

  /** By node, made on first use. Like steps share one, and so what it remembers. */
  private final @Nullable Normalizer[] normalizerOf;

  private final Map<DerivedField.Step, Normalizer> normalizers = new HashMap<>();

  FieldEvaluator(FieldGraph graph, JobSpec job) {
    this.graph = graph;
    dependents = graph.dependents();
    truncates = job.truncates();
    keyLists = graph.keyLists();
    pauses = new int[graph.size()];
    normalizerOf = new Normalizer[graph.size()];
    normalizers.putAll(Rarity.normalizers(job));
  }

  /** Adds the rows that lose values to {@code truncated}. */
  DictionaryColumn evaluate(
      int node, RecordChunk chunk, DictionaryColumn[] inputs, BitSet truncated) {
    DictionaryColumn result =
        switch (graph.operation(node)) {
          case FieldGraph.Load load -> load(load.field(), keyLists.get(node), chunk, truncated);
          case FieldGraph.Pool _ -> pool(chunk.rows(), inputs);
          case FieldGraph.Join _ -> join(node, chunk.ids(), inputs, truncated);
          case FieldGraph.Normalize normalize -> normalize(node, normalize.step(), inputs[0]);
        };
    return mergeIfItPays(node, result);
  }

  /** The bytes of a row's values that a loaded node keeps. */
  long mostRowBytes(int node) {
    return keyLists.get(node) ? Long.MAX_VALUE : MOST_LOADED_BYTES;
  }

  private DictionaryColumn mergeIfItPays(int node, DictionaryColumn column) {
    int lists = column.lists().rows();
    if (lists < FEWEST_LISTS || dependents[node] <= SEARCH_STEPS || pauses[node]-- > 0) {
      return column;
    }
    Groups groups = Groups.ofLists(column.lists());
    boolean pays =
        sparesEnough(groups, lists)
            && (long) (lists - groups.count()) * dependents[node] > (long) SEARCH_STEPS * lists;
    pauses[node] = pays ? 0 : PAUSE;
    return pays ? column.merged(groups) : column;
  }

  private static boolean sparesEnough(Groups groups, int items) {
    return groups.count() <= items - items / 4;
  }

  private DictionaryColumn load(
      String name, boolean isKeyList, RecordChunk chunk, BitSet truncated) {
    Column field = name.equals(JobSpec.ID) ? idField(chunk) : chunk.field(name);
    return DictionaryColumn.of(
        truncates ? FieldJoiner.truncate(field, MOST_LOADED_BYTES, isKeyList, truncated) : field);
  }

  /** A record's own field named {@code id} if it has one, and otherwise its id. */
  private static Column idField(RecordChunk chunk) {
    Column own = chunk.field(JobSpec.ID);
    if (own.values() == 0) {
      return chunk.ids();
    }
    ColumnBuilder field = new ColumnBuilder();
    for (int row = 0; row < chunk.rows(); row++) {
      field.addRow(own.count(row) > 0 ? own : chunk.ids(), row);
    }
    return field.build();
  }

  private DictionaryColumn normalize(int node, DerivedField.Step step, DictionaryColumn input) {
    if (input.lists().values() == 0 && !step.name().equals("default")) {
      return input;
    }
    Normalizer normalizer = normalizerOf[node];
    if (normalizer == null) {
      normalizer = normalizers.computeIfAbsent(step, Normalizers::create);
      normalizerOf[node] = normalizer;
    }
    // Two lists stand for all, as only their presence counts.
    DictionaryColumn few =
        step.name().equals("present") && input.lists().rows() > 2
            ? input.merged(Groups.ofPresence(input.lists()))
            : input;
    return few.with(normalizer.applyToAll(few.lists()));
  }

  /** Most of a catalogue's fields are rare, so whole columns are often empty. */
  private static DictionaryColumn pool(int rows, DictionaryColumn[] inputs) {
    DictionaryColumn[] filled = new DictionaryColumn[inputs.length];
    int count = 0;
    for (DictionaryColumn input : inputs) {
      filled[count] = input;
      count += Integer.signum(input.lists().values());
    }
    if (count < 2) {
      return filled[0];
    }
    DictionaryColumn[] aligned = align(rows, Arrays.copyOf(filled, count), false);
    return aligned[0].with(Normalizer.poolClean(lists(aligned)));
  }

  private DictionaryColumn join(int node, Column ids, DictionaryColumn[] inputs, BitSet truncated) {
    for (DictionaryColumn input : inputs) {
      if (input.lists().values() == 0) {
        return input;
      }
    }
    DictionaryColumn[] aligned = align(ids.rows(), inputs, true);
    DictionaryColumn first = aligned[0];
    BitSet cut = new BitSet();
    Column joined =
        FieldJoiner.join(
            graph.name(node),
            list -> ids.text(first.firstRow(list)),
            lists(aligned),
            truncates ? cut : null);
    for (int row = 0; !cut.isEmpty() && row < ids.rows(); row++) {
      if (cut.get(first.code(row))) {
        truncated.set(row);
      }
    }
    return first.with(joined);
  }

  private static Column[] lists(DictionaryColumn[] columns) {
    Column[] lists = new Column[columns.length];
    Arrays.setAll(lists, i -> columns[i].lists());
    return lists;
  }

  /**
   * Gives the inputs the same codes, with one list for each combination that the rows have.
   *
   * @param needsAll whether all rows that lack an input may be taken for one of them
   */
  private static DictionaryColumn[] align(int rows, DictionaryColumn[] inputs, boolean needsAll) {
    boolean isAligned = true;
    double combinations = 1;
    for (DictionaryColumn input : inputs) {
      isAligned &= input.isAlignedWith(inputs[0]);
      combinations *= input.lists().rows();
    }
    if (isAligned) {
      return inputs;
    }
    Groups groups =
        combinations < 0x1p62
            ? Groups.ofNumbers(combinations(rows, inputs, needsAll), (long) combinations)
            : null;
    DictionaryColumn[] aligned = new DictionaryColumn[inputs.length];
    for (int i = 0; i < inputs.length; i++) {
      aligned[i] =
          groups != null && sparesEnough(groups, rows)
              ? new DictionaryColumn(inputs[i].rows(groups.firsts()), groups.codes())
              : DictionaryColumn.of(inputs[i].rows());
    }
    return aligned;
  }

  /** Each row's codes as the digits of one number, which is negative if it lacks a needed input. */
  private static long[] combinations(int rows, DictionaryColumn[] inputs, boolean needsAll) {
    long[] numbers = new long[rows];
    long unit = 1;
    for (DictionaryColumn input : inputs) {
      Column lists = input.lists();
      long[] terms = new long[lists.rows()];
      for (int list = 0; list < terms.length; list++) {
        terms[list] = list * unit | ((lists.count(list) - (needsAll ? 1L : 0)) & Long.MIN_VALUE);
      }
      for (int row = 0; row < rows; row++) {
        numbers[row] = (numbers[row] + terms[input.code(row)]) | (numbers[row] & Long.MIN_VALUE);
      }
      unit *= terms.length;
    }
    return numbers;
  }
}
