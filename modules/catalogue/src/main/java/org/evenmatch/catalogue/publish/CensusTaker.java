package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.EntityCensus;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.EntitySize;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.entity.stored.TaskTable;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Passes on one shard's new rows of the table of entities, and finds how they change its {@link
 * EntityCensus}. It looks up only the rows that they replace.
 */
final class CensusTaker extends RowCursor {
  private static final int PROBES_AT_ONCE = 16_384;

  /**
   * A shard before the update.
   *
   * @param listed its entities among the largest
   * @param least see {@link EntityCensus#leastListed}
   */
  record Before(TaskTable table, List<EntitySize> listed, long least) {
    static Before of(TaskTable table, EntityCensus census, HashSpan span) {
      return new Before(
          table,
          census.largest().stream().filter(each -> span.holds(each.entity().key().hash())).toList(),
          census.leastListed());
    }
  }

  /** The census of a span. */
  record Counted(EntityCensus census) implements Packed {}

  /** Counts all that a span of the table holds. */
  record Count(LayeredTable table, HashSpan span) implements Work<Counted> {
    @Override
    public Counted run(TaskContext context) {
      Before none = Before.of(TaskTable.EMPTY, EntityCensus.NONE, span);
      CensusTaker taker = new CensusTaker(context, none, table.read(context.files(), span));
      taker.forEach(_ -> {});
      return new Counted(taker.census());
    }
  }

  private final FileSource files;
  private final Before before;
  private final LayeredTable table;
  private final boolean replaces;
  private final RowCursor rows;
  private final Map<ByteSlice, EntitySize> untouched = new LinkedHashMap<>();
  private final List<EntitySize> largest = new ArrayList<>();
  private final Set<ByteSlice> replaced = new HashSet<>();
  private long records;
  private long entities;

  /** Those of the current key so far. */
  private long members;

  CensusTaker(TaskContext context, Before before, RowCursor rows) {
    files = context.files();
    table = before.table.open(context);
    this.before = before;
    this.rows = rows;
    replaces = table.storedRows() > 0;
    before.listed.forEach(each -> untouched.put(each.entity().key(), each));
  }

  @Override
  protected @Nullable KeyedRow fetch() {
    for (KeyedRow row; (row = rows.take()) != null; ) {
      boolean member = EntityEntries.isMember(row.value());
      // Members sort before what a retired id has, and an id that has members is not retired.
      boolean needed = member || members == 0;
      members += member ? 1 : 0;
      if (!rows.isAt(row)) {
        endKey(row.key());
      }
      if (needed) {
        return row;
      }
    }
    return null;
  }

  /** After the last row: by how much the counts change, and the shard's largest entities. */
  EntityCensus census() {
    subtractReplaced();
    return EntityCensus.sum(
        List.of(
            new EntityCensus(0, 0, List.copyOf(untouched.values())),
            new EntityCensus(records, entities, largest)));
  }

  private void endKey(ByteSlice key) {
    records += members;
    entities += members > 0 ? 1 : 0;
    if (members >= before.least
        && (largest.size() < EntityCensus.LISTED || members > largest.getLast().members())) {
      largest.add(new EntitySize(LastingId.ofKey(key), members));
      largest.sort(EntityCensus.LARGEST_FIRST);
      if (largest.size() > EntityCensus.LISTED) {
        largest.removeLast();
      }
    }
    members = 0;
    if (replaces) {
      untouched.remove(key);
      replaced.add(ByteSlice.of(key.toArray()));
      if (replaced.size() == PROBES_AT_ONCE) {
        subtractReplaced();
      }
    }
  }

  private void subtractReplaced() {
    RowCursor old =
        table.probe(files, replaced.stream().mapToLong(ByteSlice::hash).sorted().toArray());
    for (KeyedRow first; (first = old.peek()) != null; ) {
      long had = 0;
      for (KeyedRow row; (row = old.takeAt(first)) != null; ) {
        had += EntityEntries.isMember(row.value()) ? 1 : 0;
      }
      if (had > 0 && replaced.contains(first.key())) {
        records -= had;
        entities--;
      }
    }
    replaced.clear();
  }
}
