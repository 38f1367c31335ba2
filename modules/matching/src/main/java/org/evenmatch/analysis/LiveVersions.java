package org.evenmatch.analysis;

import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.evenmatch.dataset.diff.DiffFields;
import org.evenmatch.dataset.diff.EarlierRows;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/**
 * Finds a job's live records by their ids, in its tables. They have the job's loaded fields. It
 * only names the tables, whose lists of pieces grow with the catalogue.
 */
public interface LiveVersions extends EarlierRows {
  double NANOS_PER_ID = 50_000;

  JobTables tables(TaskContext context);

  @Override
  default void read(
      TaskContext context, List<IdHash> ids, DiffFields fields, Consumer<RecordChunk> records) {
    JobTables tables = tables(context);
    long[] wanted = ids.stream().mapToLong(TableKeys::ofId).sorted().toArray();
    long[] numbers =
        tables.keys().probe(context.files(), wanted).stream()
            .mapToLong(row -> row.value().number())
            .sorted()
            .distinct()
            .toArray();
    RecordsByKey.gather(
        tables.rowsOf(context.files(), numbers),
        numbers,
        new VersionRows(Objects.requireNonNull(fields.names())),
        records);
  }

  @Override
  default double nanos(long ids) {
    return NANOS_PER_ID * ids;
  }
}
