package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityCensus;
import org.evenmatch.entity.stored.TaskTable;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.Shelves;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Saves the new layers of several tables. Those with the same number of shards share a stage, so a
 * small publication saves them all in one task and one file.
 */
final class TableSaves {
  /** The layers that are written with a table's new rows, and in how many shards. */
  record Update(LayeredTable table, LayerMerge merge, int shards) {
    static Update of(PublishStages stages, LayeredTable before, long newRows) {
      LayeredTable table = stages.folds().applyTo(before);
      LayerMerge merge = stages.folds().forUpdate(table, newRows);
      stages.expect(newRows + merge.rows());
      return new Update(table, merge, stages.shards(newRows + merge.rows()));
    }
  }

  /** The layers of one stage. */
  private static final class Group {
    final List<PublishStages.Sent> inputs = new ArrayList<>();
    final List<IntFunction<SaveShard.Layer>> layers = new ArrayList<>();
    @Nullable Stage<SaveShard.Saved> stage;

    List<SaveShard.Saved> await() {
      return Objects.requireNonNull(stage).await().stream().map(Stage.Accepted::summary).toList();
    }
  }

  private final PublishStages stages;
  private final Map<Integer, Group> groups = new TreeMap<>();

  TableSaves(PublishStages stages) {
    this.stages = stages;
  }

  /** A table of only the sent rows. Like all results here, it is known after {@link #submit}. */
  Supplier<SortedTable> add(TableLayout format, PublishStages.Sent rows) {
    return received(new LayerMerge(List.of(), format), rows, _ -> null);
  }

  Supplier<LayeredTable> add(Update update, PublishStages.Sent rows) {
    return applied(update, received(update.merge, rows, _ -> null));
  }

  /** The same for the table of entities, whose {@link #census} it changes. */
  Supplier<LayeredTable> add(
      Update update, PublishStages.Sent rows, EntityCensus before, Shelves shelves) {
    return applied(
        update,
        received(
            update.merge,
            rows,
            span ->
                CensusTaker.Before.of(TaskTable.of(update.table, shelves, span), before, span)));
  }

  /** Adds the ids that the publication before changed to the table of times. */
  Supplier<ChangeTimes> add(ChangeTimes times) {
    if (times.changed().rows() == 0) {
      return () -> times;
    }
    Update update = Update.of(stages, times.table(), times.changed().rows());
    Supplier<SortedTable> written =
        layer(
            update.shards,
            update.merge.format(),
            shard -> {
              HashSpan span = HashSpan.part(shard, update.shards);
              return new SaveShard.Layer(
                  update.merge.within(span),
                  new SaveShard.Timed(times.changed().within(span), times.changedAt()),
                  null);
            });
    return () -> times.in(applied(update, written).get());
  }

  /** Submits the stages, whose names start with this one. */
  void submit(String name) {
    groups.forEach(
        (shards, group) -> {
          String whole = name + "-" + shards;
          IntFunction<Work<SaveShard.Saved>> work =
              shard ->
                  new SaveShard(
                      HashSpan.part(shard, shards),
                      group.layers.stream().map(layer -> layer.apply(shard)).toList());
          group.stage =
              group.inputs.isEmpty()
                  ? stages.spread(whole, SaveShard.Saved.class, shards, work)
                  : stages.receive(whole, SaveShard.Saved.class, group.inputs, work);
        });
  }

  /** The census after the update. It may list too few of the largest. */
  EntityCensus census(EntityCensus before) {
    List<EntityCensus> parts = new ArrayList<>();
    parts.add(new EntityCensus(before.records(), before.entities(), List.of()));
    groups.values().forEach(group -> group.await().forEach(saved -> parts.add(saved.census())));
    return EntityCensus.sum(parts);
  }

  private Supplier<SortedTable> received(
      LayerMerge merge,
      PublishStages.Sent rows,
      Function<HashSpan, CensusTaker.@Nullable Before> census) {
    ShardRange shards = rows.shards();
    List<PublishStages.Sent> inputs = group(shards.count()).inputs;
    int input = inputs.size();
    inputs.add(rows);
    return layer(
        shards.count(),
        merge.format(),
        shard ->
            new SaveShard.Layer(
                merge.within(shards.span(shard)),
                new SaveShard.Received(input, shards.first() + shard),
                census.apply(shards.span(shard))));
  }

  private Supplier<SortedTable> layer(
      int shards, TableLayout format, IntFunction<SaveShard.Layer> layer) {
    Group group = group(shards);
    int place = group.layers.size();
    group.layers.add(layer);
    return () ->
        SortedTable.concat(
            group.await().stream().map(saved -> saved.tables().get(place)).toList(), format);
  }

  private Group group(int shards) {
    return groups.computeIfAbsent(shards, _ -> new Group());
  }

  private static Supplier<LayeredTable> applied(Update update, Supplier<SortedTable> written) {
    return () -> update.merge.applyTo(update.table, written.get());
  }
}
