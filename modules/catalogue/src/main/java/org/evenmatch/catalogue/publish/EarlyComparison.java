package org.evenmatch.catalogue.publish;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.entity.stored.KeyProbes;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * The ids in which a job's entities may differ from the latest edition, although they do not
 * descend from it. They spare the publication a comparison of all records, during which no other
 * could follow.
 *
 * @param grouping that of the entities, or of an ancestor of theirs
 * @param ids tables whose keys count
 */
public record EarlyComparison(String grouping, List<SortedTable> ids) {
  /** Saves the ids of a span whose entities have other first records in the two tables. */
  record Differ(HashSpan span, LayeredTable grouped, LayeredTable published)
      implements Work<SortedTable> {
    @Override
    public SortedTable run(TaskContext context) {
      SortedTableWriter out = new SortedTableWriter(context);
      RowCursor later = grouped.read(context.files(), span);
      RowCursor earlier = published.read(context.files(), span);
      for (KeyedRow id; (id = RowCursor.first(earlier, later)) != null; ) {
        KeyedRow before = earlier.takeAt(id);
        KeyedRow after = later.takeAt(id);
        if (before == null
            || after == null
            || !RecordEntry.of(before).first().equals(EntityRows.named(after))) {
          out.add(id.with(ByteSlice.EMPTY));
        }
      }
      return out.table();
    }
  }

  /** Saves the ids of some changes, and those of the members of all entities that they name. */
  record Touched(PublishedChanges changes, LayeredTable entities) implements Work<SortedTable> {
    @Override
    public SortedTable run(TaskContext context) {
      FileSource files = context.files();
      SortedTableWriter out = new SortedTableWriter(context);
      try (RowSorter named = new RowSorter(context);
          RowSorter ids = new RowSorter(context)) {
        changes.forEach(
            files, HashSpan.ALL, change -> ids.add(new KeyedRow(change.id(), ByteSlice.EMPTY)));
        changes.forEachEntity(
            files, HashSpan.ALL, id -> named.add(new KeyedRow(id.key(), ByteSlice.EMPTY)));
        new KeyProbes(files, entities, named.sorted())
            .forEach(
                row -> {
                  if (EntityEntries.isMember(row.value())) {
                    ids.add(new KeyedRow(row.value(), ByteSlice.EMPTY));
                  }
                });
        ids.sorted().distinct().forEach(out::add);
      }
      return out.table();
    }
  }

  /**
   * The flow that compares all records of some entities with an edition, and commits the outcome.
   */
  public static Flow flow(FileRef entities, Catalogue.Kept edition) {
    return flow -> {
      EntitySet set = EntitySet.read(flow.files(), entities);
      Stage<SortedTable> stage =
          new PublishStages(flow, set.records())
              .scanSpans(
                  "compare",
                  SortedTable.class,
                  set.parts(),
                  set.records(),
                  PublishedEntities.open(flow.files(), edition).records(),
                  (part, rows) -> {
                    HashSpan span = HashSpan.part(part, set.parts());
                    return new Differ(span, set.tables().records().within(span), rows);
                  },
                  _ -> List.of());
      SortedTable ids = joined(stage);
      return new Flow.Commit(new EarlyComparison(set.grouping(), List.of(ids)), ids.files());
    };
  }

  /**
   * The flow that adds what has been published since the compared edition, and commits the outcome.
   */
  public Flow upTo(Catalogue catalogue, long compared) {
    return new Flow() {
      @Override
      public boolean startsSmall() {
        return true;
      }

      @Override
      public Commit run(FlowContext flow) {
        PublishedChanges changes =
            PublishedChanges.between(
                flow.files(), catalogue, compared, catalogue.latest().number());
        SortedTable more =
            joined(
                new PublishStages(flow, 0)
                    .scanSpans(
                        "touched",
                        SortedTable.class,
                        1,
                        PublishStages.ROWS_PER_LOOK_UP * changes.storedRows(),
                        PublishedEntities.open(flow.files(), catalogue.editions().getFirst())
                            .entities(),
                        (_, entities) -> new Touched(changes, entities),
                        _ -> List.of()));
        List<SortedTable> all = Stream.concat(ids.stream(), Stream.of(more)).toList();
        return new Commit(new EarlyComparison(grouping, all), more.files());
      }
    };
  }

  /**
   * All ids in which these entities may differ from the edition, if they descend from those
   * compared.
   */
  public Optional<List<SortedTable>> candidates(EntitySet set) {
    return set.regroupedSince(grouping)
        .map(since -> Stream.concat(ids.stream(), since.stream()).toList());
  }

  private static SortedTable joined(Stage<SortedTable> stage) {
    return SortedTable.concat(
        stage.await().stream().map(Stage.Accepted::summary).toList(), TableLayout.PLAIN);
  }
}
