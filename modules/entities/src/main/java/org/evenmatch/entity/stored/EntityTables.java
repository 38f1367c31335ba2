package org.evenmatch.entity.stored;

import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.task.TaskContext;

/**
 * The tables of an {@link EntitySet}, with the rows that {@link EntityRows} describes.
 *
 * @param records from each record's id to its entity's, which is that of the first member
 * @param entities from an entity's id to its other members and its neighbours. A record that has no
 *     match has no row here.
 */
public record EntityTables(LayeredTable records, LayeredTable entities) {
  static final EntityTables EMPTY = new EntityTables(LayeredTable.EMPTY, LayeredTable.EMPTY);

  /** Gives those of some ids that are records, each with its entity's id. */
  public void findRecords(
      FileSource files, Collection<ByteSlice> ids, BiConsumer<ByteSlice, ByteSlice> found) {
    KeyProbes.find(files, records, ids)
        .forEach(row -> found.accept(row.key(), EntityRows.named(row)));
  }

  /** The rows under some entities' ids. */
  public RowCursor findEntities(FileSource files, Collection<ByteSlice> ids) {
    return KeyProbes.find(files, entities, ids);
  }

  /** Both tables, as a task that looks scattered keys up carries them. */
  public record Carried(TaskTable records, TaskTable entities) {
    public EntityTables open(TaskContext context) {
      return new EntityTables(records.open(context), entities.open(context));
    }
  }

  /** Only the pieces that may hold rows of a span. */
  public EntityTables within(HashSpan span) {
    return new EntityTables(records.within(span), entities.within(span));
  }

  public List<LayeredTable> list() {
    return List.of(records, entities);
  }
}
