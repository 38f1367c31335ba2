package org.evenmatch.entity.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.TableKeys;
import org.evenmatch.analysis.VersionRows;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.SortedTable;
import org.jspecify.annotations.Nullable;

/** The live records of some regions, which are fetched and prepared together. */
final class RegionRecords {
  private static final double NANOS_PER_RECORD = 80_000;

  /** A column takes so many times its bytes, in arrays that grow by copying. */
  static final int GROWTH = 4;

  static final int RECORD_BYTES = 600;

  private final Map<ByteSlice, Integer> rows = new HashMap<>();
  private final Map<ByteSlice, List<DecisionTable.Entry>> decisions = new HashMap<>();
  private final List<ByteSlice> stored = new ArrayList<>();
  private final PreparedChunk prepared;

  /** Takes the rows that have been {@code fetched} before. */
  RegionRecords(
      FileSource files,
      JobTables live,
      SortedTable overrides,
      Preparer preparer,
      JobSpec job,
      List<ByteSlice> ids,
      Map<ByteSlice, ByteSlice> fetched,
      Budget budget) {
    budget.spend(NANOS_PER_RECORD * ids.size());
    budget.hold((long) RECORD_BYTES * ids.size());
    VersionRows all = new VersionRows(job);
    Consumer<ByteSlice> add =
        row -> {
          budget.hold((1L + (long) GROWTH * preparer.growth()) * row.length());
          if (rows.putIfAbsent(VersionRows.idOf(row), all.rows()) == null) {
            stored.add(row);
            all.add(row.reader());
          }
        };
    ids.stream().map(fetched::get).filter(Objects::nonNull).forEach(add);
    // A copy lets the page go.
    live.rowsOf(
            files,
            versions(files, live, ids.stream().filter(id -> !fetched.containsKey(id)).toList()))
        .forEach(row -> add.accept(ByteSlice.of(row.value().toArray())));
    prepared = preparer.prepare(all.take());
    DecisionTable.find(
        files,
        overrides,
        ids,
        (id, entry) -> {
          budget.hold(RECORD_BYTES);
          decisions.computeIfAbsent(id, _ -> new ArrayList<>(1)).add(entry);
        });
  }

  /** The live versions of some ids, and perhaps others. */
  private static long[] versions(FileSource files, JobTables live, List<ByteSlice> ids) {
    ColumnBuilder builder = new ColumnBuilder();
    for (ByteSlice id : ids) {
      id.write(builder);
      builder.endRow();
    }
    Column column = builder.build();
    long[] keys =
        IntStream.range(0, ids.size())
            .mapToLong(row -> TableKeys.ofId(column, row))
            .sorted()
            .toArray();
    return live.keys().probe(files, keys).stream()
        .mapToLong(row -> row.value().number())
        .sorted()
        .toArray();
  }

  /** A record's row in {@link #prepared}, or -1 if it is not live. */
  int rowOf(ByteSlice id) {
    return rows.getOrDefault(id, -1);
  }

  /** A live record's row of the job's table. */
  @Nullable ByteSlice stored(ByteSlice id) {
    return rowOf(id) < 0 ? null : stored.get(rowOf(id));
  }

  List<DecisionTable.Entry> decisionsOf(ByteSlice id) {
    return decisions.getOrDefault(id, List.of());
  }

  PreparedChunk prepared() {
    return prepared;
  }
}
