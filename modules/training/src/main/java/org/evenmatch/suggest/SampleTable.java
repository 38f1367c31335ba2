package org.evenmatch.suggest;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.analysis.ChunkSlicer;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.train.TrainingFlow;
import org.evenmatch.train.TrainingSample;

/** Drawn records, whose derived fields are made by the normalizers that a job would run. */
final class SampleTable {
  /**
   * A field's values as hashes. Row r has those from {@code starts[r]} to {@code starts[r + 1]}.
   */
  record Hashes(int[] starts, long[] values) {
    boolean has(int row) {
      return starts[row + 1] > starts[row];
    }

    boolean shared(int one, int other) {
      for (int a = starts[one]; a < starts[one + 1]; a++) {
        for (int b = starts[other]; b < starts[other + 1]; b++) {
          if (values[a] == values[b]) {
            return true;
          }
        }
      }
      return false;
    }
  }

  final TrainingSample sample;

  /** Those of the data set. */
  final long records;

  final int sources;

  private final List<String> columns;
  private final Map<DraftField, Column> derived = new ConcurrentHashMap<>();
  private final Map<DraftField, Hashes> hashes = new ConcurrentHashMap<>();

  /** The sample's fields are these columns. */
  SampleTable(TrainingSample sample, List<String> columns, TrainingFlow.Drawn drawn) {
    this.sample = sample;
    this.columns = columns;
    records = drawn.records();
    sources = drawn.sources().size();
  }

  int rows() {
    return sample.size();
  }

  /** The share of the pairs of these rows that lie within a source. */
  double withinSources() {
    Map<Integer, Long> sizes =
        IntStream.range(0, rows())
            .filter(row -> sample.sameSource(row, row))
            .boxed()
            .collect(Collectors.groupingBy(row -> sample.sources()[row], Collectors.counting()));
    return sizes.values().stream().mapToLong(size -> size * (size - 1)).sum()
        / (rows() * (rows() - 1.0));
  }

  Column column(String name) {
    return sample.fields()[columns.indexOf(name)];
  }

  Column values(DraftField field) {
    Column values = derived.get(field);
    if (values == null) {
      values = derive(field);
      derived.put(field, values);
    }
    return values;
  }

  Hashes hashes(DraftField field) {
    return hashes.computeIfAbsent(
        field,
        _ -> {
          Column values = values(field);
          return new Hashes(
              values.rowStarts(),
              IntStream.range(0, values.values())
                  .mapToLong(
                      v ->
                          Hashing.xxh3_64()
                              .hashBytesToLong(values.bytes(), values.start(v), values.length(v)))
                  .toArray());
        });
  }

  private Column derive(DraftField field) {
    List<Column> inputs =
        field.parent() == null
            ? field.columns().stream().map(this::column).toList()
            : List.of(values(field.parent()));
    return field.steps().isEmpty() && inputs.size() == 1
        ? inputs.getFirst()
        : apply(field.steps(), inputs);
  }

  /** Passes the values of some columns through normalizers. */
  static Column apply(List<String> steps, List<Column> inputs) {
    List<String> names = IntStream.range(0, inputs.size()).mapToObj(n -> "in" + n).toList();
    Map<String, Column> named =
        IntStream.range(0, inputs.size())
            .boxed()
            .collect(Collectors.toMap(names::get, inputs::get));
    JobSpec job =
        JobFile.parse(
            "{dataset: d, blocking: [[out]], fields: {%s}}"
                .formatted(new DraftField("out", names, null, steps).definition()));
    List<Column> slices = new ArrayList<>();
    ChunkSlicer.prepare(
        new Preparer(job.onlyFields(List.of("out"))),
        new RecordChunk(
            Column.of(Collections.nCopies(inputs.getFirst().rows(), List.of("id"))),
            named,
            new BitSet()),
        (_, prepared) -> slices.add(prepared.field("out")));
    return Column.concatenate(slices);
  }
}
