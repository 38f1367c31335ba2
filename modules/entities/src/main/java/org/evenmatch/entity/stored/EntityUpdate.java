package org.evenmatch.entity.stored;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/** Makes an {@link EntitySet} of the rows that a stage sends through {@link EntityRowSender}s. */
public final class EntityUpdate {
  private static final long ROWS_PER_SHARD = 100_000;
  private static final int MOST_SHARDS = 2048;

  /** The leader logs a list from each. */
  private static final int MOST_RANKERS = 128;

  private static final double NANOS_PER_ROW = 400;

  private final @Nullable EntitySet earlier;
  private final EntityTables tables;
  private final SaveEntityRows.Mode mode;
  private final LayerMerge records;
  private final LayerMerge entities;
  private final int shards;

  private EntityUpdate(
      @Nullable EntitySet earlier,
      SaveEntityRows.Mode mode,
      long rows,
      int shards,
      FoldedLayers folds) {
    this.earlier = earlier;
    this.mode = mode;
    tables = earlier == null ? EntityTables.EMPTY : earlier.tables();
    records = folds.forUpdate(tables.records(), rows);
    entities = folds.forUpdate(tables.entities(), rows);
    this.shards =
        shards > 0
            ? shards
            : Math.clamp((2 * rows + mergedRows()) / ROWS_PER_SHARD, 1, MOST_SHARDS);
  }

  /** For all records, in so many shards. */
  public static EntityUpdate first(int shards, boolean forLookUps) {
    return new EntityUpdate(
        null,
        forLookUps ? SaveEntityRows.Mode.FIRST : SaveEntityRows.Mode.RECORDS_ONLY,
        0,
        shards,
        FoldedLayers.NEVER);
  }

  /** For about so many records of a stored set. */
  public static EntityUpdate of(EntitySet earlier, long records, FoldedLayers folds) {
    return new EntityUpdate(earlier, SaveEntityRows.Mode.UPDATE, records, 0, folds);
  }

  public int shards() {
    return shards;
  }

  /** What the merging of older layers adds to its time. */
  public double mergeNanos() {
    return NANOS_PER_ROW * mergedRows();
  }

  /**
   * Saves the rows, which must leave so many records.
   *
   * @param workers one for each shard, or none if any will do
   */
  public EntitySet save(FlowContext flow, Stage<Long> sent, List<String> workers, long total) {
    long rows = sent.await().stream().mapToLong(Stage.Accepted::summary).sum();
    LargestEntities before = earlier == null ? LargestEntities.of(Stream.of()) : earlier.largest();
    List<SaveEntityRows.Saved> saved =
        rows == 0 ? List.of() : submit(flow, sent, rows, workers, before);
    long count = saved.stream().mapToLong(SaveEntityRows.Saved::moreRecords).sum();
    long groups = saved.stream().mapToLong(SaveEntityRows.Saved::moreEntities).sum();
    count += earlier == null ? 0 : earlier.records();
    if (count != total) {
      throw new Failure(
          Failure.Kind.INTERNAL, "the entities hold " + count + " of " + total + " records");
    }
    if (earlier != null && saved.isEmpty()) {
      return earlier;
    }
    EntityTables next =
        new EntityTables(
            records.applyTo(
                tables.records(), joined(saved, SaveEntityRows.Saved::records, records.format())),
            entities.applyTo(
                tables.entities(),
                joined(saved, SaveEntityRows.Saved::entities, entities.format())));
    LargestEntities ranked = before.next(saved.stream().flatMap(each -> each.largest().stream()));
    LargestEntities largest = ranked != null ? ranked : recount(flow, next.entities());
    return earlier == null
        ? EntitySet.of(count, groups, shards, next, largest)
        : earlier.next(
            count,
            earlier.entities() + groups,
            next,
            largest,
            joined(saved, SaveEntityRows.Saved::regrouped, TableLayout.PLAIN));
  }

  private List<SaveEntityRows.Saved> submit(
      FlowContext flow, Stage<?> sent, long rows, List<String> workers, LargestEntities before) {
    Map<Integer, List<LargestEntities.Sized>> ranked =
        before.entities().stream()
            .collect(
                Collectors.groupingBy(
                    each -> HashSpan.partOf(ByteSlice.of(each.entityId()).hash(), shards)));
    List<Task<SaveEntityRows.Saved>> tasks = new ArrayList<>();
    for (FlowContext.Route route :
        workers.isEmpty()
            ? flow.exchange(sent, shards, EntityRowSender.PARTITIONS_EACH)
            : flow.exchange(sent, 0, EntityRowSender.PARTITIONS_EACH, workers)) {
      int shard = tasks.size();
      HashSpan span = HashSpan.part(shard, shards);
      SaveEntityRows work =
          new SaveEntityRows(
              shard,
              shards,
              mode,
              records.within(span),
              entities.within(span),
              ranked.getOrDefault(shard, List.of()),
              before.last());
      double nanos = NANOS_PER_ROW * (rows + mergedRows()) / shards;
      tasks.add(new Task<>(work, List.of(route.input()), route.worker(), 0, nanos));
    }
    return flow.submit("save", SaveEntityRows.Saved.class, tasks).await().stream()
        .map(Stage.Accepted::summary)
        .toList();
  }

  private long mergedRows() {
    return records.rows() + entities.rows();
  }

  private static SortedTable joined(
      List<SaveEntityRows.Saved> saved,
      Function<SaveEntityRows.Saved, SortedTable> table,
      TableLayout format) {
    return SortedTable.concat(saved.stream().map(table).toList(), format);
  }

  private static LargestEntities recount(FlowContext flow, LayeredTable entities) {
    flow.expect(NANOS_PER_ROW * entities.storedRows());
    int count = Math.clamp(entities.storedRows() / ROWS_PER_SHARD, 1, MOST_RANKERS);
    List<FlowContext.Worker> workers = flow.workers();
    List<Task<LargestEntities>> tasks = new ArrayList<>();
    for (int part = 0; part < count; part++) {
      HashSpan span = HashSpan.part(part, count);
      tasks.add(
          new Task<>(
              new EntityRanking.Recount(entities.within(span), span),
              List.of(),
              workers.get(part % workers.size()).id(),
              0,
              NANOS_PER_ROW * entities.storedRows() / count));
    }
    return LargestEntities.of(
        flow.submit("largest", LargestEntities.class, tasks).await().stream()
            .flatMap(task -> task.summary().entities().stream()));
  }
}
