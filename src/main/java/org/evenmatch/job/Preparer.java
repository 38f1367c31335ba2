package org.evenmatch.job;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;

/** Applies a job's normalizers to chunks of records. An instance serves one thread. */
public final class Preparer {
  /** A loaded field, or one normalizer applied to an earlier source. */
  private sealed interface Source {}

  private record Loaded(String name) implements Source {}

  private record Normalized(int input, DerivedField.Step step) implements Source {}

  private final JobSpec job;
  private final List<Source> sources = new ArrayList<>();
  private final Map<String, Integer> sourceOfField = new HashMap<>();
  private final Map<DerivedField.Step, Normalizer> normalizers = new HashMap<>();

  public Preparer(JobSpec job) {
    this.job = job;
    for (String name : job.usedFields()) {
      DerivedField field = job.resolve(name);
      int source = share(new Loaded(field.from()));
      for (DerivedField.Step step : field.steps()) {
        source = share(new Normalized(source, step));
      }
      sourceOfField.put(name, source);
    }
  }

  /** The result stays valid after later calls. It may share columns with the chunk. */
  public Prepared prepare(RecordChunk chunk) {
    List<Column> columns = new ArrayList<>();
    for (Source source : sources) {
      columns.add(
          switch (source) {
            case Loaded(String name) ->
                name.equals(JobSpec.ID) ? idField(chunk) : chunk.field(name);
            case Normalized(int input, DerivedField.Step step) ->
                normalize(
                    columns.get(input), normalizers.computeIfAbsent(step, Normalizers::create));
          });
    }
    Map<String, Column> fields = new HashMap<>();
    sourceOfField.forEach((name, source) -> fields.put(name, columns.get(source)));
    return new Prepared(job, chunk.ids(), fields);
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

  private static Column normalize(Column input, Normalizer normalizer) {
    int[] rowStarts = new int[input.rows() + 1];
    int[] valueStarts = new int[input.values() + 1];
    ByteWriter bytes = new ByteWriter(input.byteSize());
    int values = 0;
    for (int row = 0; row < input.rows(); row++) {
      Set<String> seen = input.count(row) > 1 ? new HashSet<>() : null;
      for (int value = input.rowStarts()[row]; value < input.rowStarts()[row + 1]; value++) {
        int start = bytes.size();
        normalizer.apply(input.bytes(), input.start(value), input.length(value), bytes);
        int length = bytes.size() - start;
        if (isBlank(bytes.array(), start, length)
            || (seen != null
                && !seen.add(
                    new String(bytes.array(), start, length, StandardCharsets.ISO_8859_1)))) {
          bytes.truncate(start);
        } else {
          valueStarts[++values] = bytes.size();
        }
      }
      rowStarts[row + 1] = values;
    }
    return new Column(input.rows(), rowStarts, valueStarts, bytes.array());
  }

  private static boolean isBlank(byte[] utf8, int offset, int length) {
    return length == 0
        || (utf8[offset] <= ' '
            && new String(utf8, offset, length, StandardCharsets.UTF_8)
                .matches("\\p{IsWhite_Space}*"));
  }
}
