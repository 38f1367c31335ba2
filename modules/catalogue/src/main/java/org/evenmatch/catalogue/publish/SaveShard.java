package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityCensus;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayerMerge;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.TablePack;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** Saves one span of several tables' new layers. The small ones share a file. */
record SaveShard(HashSpan span, List<Layer> layers) implements Work<SaveShard.Saved> {
  /** Where a layer's new rows come from. */
  sealed interface NewRows {}

  /** A partition of one of the task's inputs. Equal rows count once. */
  record Received(int input, int partition) implements NewRows {}

  /** The ids that the publication before changed, which now get its time. */
  record Timed(SortedTable ids, long time) implements NewRows {}

  /**
   * New rows, with the layers that are written with them.
   *
   * @param census only for the table of entities
   */
  record Layer(LayerMerge merge, NewRows rows, CensusTaker.@Nullable Before census) {}

  /** A table for each layer, and what a {@link CensusTaker} found. */
  record Saved(List<SortedTable> tables, EntityCensus census) implements Packed {}

  @Override
  public Saved run(TaskContext context) {
    TablePack pack = new TablePack(context);
    List<Supplier<SortedTable>> tables = new ArrayList<>();
    EntityCensus census = EntityCensus.NONE;
    for (Layer layer : layers) {
      try (RowSorter sorter = new RowSorter(context)) {
        RowCursor rows =
            switch (layer.rows) {
              case Received(int input, int partition) ->
                  sorter.addInput(input, partition).sorted().distinct();
              case Timed(SortedTable ids, long time) ->
                  ChangeTimes.changedRows(context.files(), ids, time, span);
            };
        CensusTaker taker =
            layer.census == null ? null : new CensusTaker(context, layer.census, rows);
        RowCursor merged = layer.merge.read(context.files(), span, taker == null ? rows : taker);
        tables.add(pack.add(layer.merge.format(), merged));
        census = taker == null ? census : taker.census();
      }
    }
    pack.save();
    return new Saved(tables.stream().map(Supplier::get).toList(), census);
  }
}
