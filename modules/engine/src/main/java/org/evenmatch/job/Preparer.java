package org.evenmatch.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/** Applies a job's normalizers to chunks of records. An instance serves one thread. */
public final class Preparer {
  /** One column to compute. Inputs are the positions of earlier sources. */
  private sealed interface Source {}

  private record Loaded(String name) implements Source {}

  private record Pooled(List<Integer> inputs) implements Source {}

  private record Joined(String name, List<Integer> inputs) implements Source {}

  private record Normalized(int input, DerivedField.Step step) implements Source {}

  private final JobSpec job;
  private final List<String> compared;
  private final List<Source> sources = new ArrayList<>();
  private final Map<String, Integer> sourceOfField = new HashMap<>();

  /** By source, made on first use. Like steps share one, and so what it remembers. */
  private final @Nullable Normalizer[] normalizerOf;

  private final Map<DerivedField.Step, Normalizer> normalizers = new HashMap<>();

  public Preparer(JobSpec job) {
    this.job = job;
    this.compared = job.model().fields();
    for (String name : job.usedFields()) {
      plan(name);
    }
    normalizerOf = new Normalizer[sources.size()];
  }

  /** How many columns it derives from each loaded one, rounded up. */
  public int growth() {
    int loaded = (int) sources.stream().filter(Loaded.class::isInstance).count();
    return Math.max(1, Math.ceilDiv(sources.size() - loaded, Math.max(1, loaded)));
  }

  /** The compared field that has this field's values, or -1. */
  public int comparedAs(String field) {
    return compared.stream().map(this::plan).toList().indexOf(plan(field));
  }

  /** The compared field whose values this field's are, or are prefixes of; -1 if there is none. */
  public int comparedWithPrefix(String field) {
    List<Integer> comparedSources = compared.stream().map(this::plan).toList();
    int source = plan(field);
    while (!comparedSources.contains(source)
        && sources.get(source) instanceof Normalized(int input, DerivedField.Step step)
        && step.name().equals("prefix")) {
      source = input;
    }
    return comparedSources.indexOf(source);
  }

  /** The result stays valid after later calls. It may share columns with the chunk. */
  public PreparedChunk prepare(RecordChunk chunk) {
    return prepare(chunk, () -> {});
  }

  /** Runs {@code check} before each column, so that a task stops before it has filled the heap. */
  public PreparedChunk prepare(RecordChunk chunk, Runnable check) {
    List<Column> columns = new ArrayList<>();
    for (Source source : sources) {
      check.run();
      columns.add(
          switch (source) {
            case Loaded(String name) ->
                name.equals(JobSpec.ID) ? idField(chunk) : chunk.field(name);
            case Pooled(List<Integer> inputs) -> pool(inputs.stream().map(columns::get).toList());
            case Joined(String name, List<Integer> inputs) ->
                FieldJoiner.join(
                    name, chunk.ids(), inputs.stream().map(columns::get).toArray(Column[]::new));
            case Normalized(int input, DerivedField.Step step) ->
                normalize(columns.size(), step, columns.get(input));
          });
    }
    Map<String, Column> fields = new HashMap<>();
    sourceOfField.forEach((name, source) -> fields.put(name, columns.get(source)));
    return new PreparedChunk(job, compared, chunk.ids(), fields);
  }

  private int plan(String name) {
    Integer planned = sourceOfField.get(name);
    if (planned != null) {
      return planned;
    }
    DerivedField field =
        job.fields().getOrDefault(name, new DerivedField(List.of(name), List.of()));
    List<Integer> inputs = new ArrayList<>();
    for (String from : field.from()) {
      inputs.add(from.equals(name) ? share(new Loaded(name)) : plan(from));
    }
    int source =
        inputs.size() == 1
            ? inputs.getFirst()
            : share(field.joined() ? new Joined(name, inputs) : new Pooled(inputs));
    for (DerivedField.Step step : field.steps()) {
      source = share(new Normalized(source, step));
    }
    sourceOfField.put(name, source);
    return source;
  }

  /** Fields whose normalizers begin alike share that work. */
  private int share(Source source) {
    if (!sources.contains(source)) {
      sources.add(source);
    }
    return sources.indexOf(source);
  }

  /** A record's own field named {@code id} if it has one, and otherwise its id. */
  private static Column idField(RecordChunk chunk) {
    Column own = chunk.field(JobSpec.ID);
    ColumnBuilder field = new ColumnBuilder();
    for (int row = 0; row < chunk.rows(); row++) {
      field.addRow(own.count(row) > 0 ? own : chunk.ids(), row);
    }
    return field.build();
  }

  /** Most of a catalogue's fields are rare, so whole columns are often empty. */
  private static Column pool(List<Column> inputs) {
    Column[] filled = inputs.stream().filter(input -> input.values() > 0).toArray(Column[]::new);
    if (filled.length < 2) {
      return filled.length == 0 ? inputs.getFirst() : filled[0];
    }
    return Normalizer.pool(filled);
  }

  private Column normalize(int source, DerivedField.Step step, Column input) {
    if (input.values() == 0 && !step.name().equals("default")) {
      return input;
    }
    Normalizer normalizer = normalizerOf[source];
    if (normalizer == null) {
      normalizer = normalizers.computeIfAbsent(step, Normalizers::create);
      normalizerOf[source] = normalizer;
    }
    return normalizer.applyToAll(input);
  }
}
