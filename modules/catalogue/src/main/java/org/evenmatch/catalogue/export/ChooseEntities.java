package org.evenmatch.catalogue.export;

import java.util.Objects;
import java.util.function.Predicate;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueTables;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.RowCursor;
import org.evenmatch.catalogue.table.RowSender;
import org.evenmatch.catalogue.table.RowSorter;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Sends the members of one shard's wanted entities, and passes on deletions: of the ids that are
 * retired, and of the entities that the source has left.
 *
 * @param table the shard's part of the table of entities
 * @param onlyChanged whether only the entities that {@link SendChanged} has sent are wanted
 */
record ChooseEntities(
    LayeredTable table,
    ShardRange entities,
    int shard,
    boolean onlyChanged,
    @Nullable String source,
    ShardRange ids)
    implements Work<EntityChoice.Counts> {
  /** Says that a record of the wanted source was in the entity before. */
  private static final ByteSlice WAS_HELD = ByteSlice.of("h");

  /** Sends the entities that the changed records of a span were in, or are in. */
  record SendChanged(
      PublishedChanges changes, HashSpan span, @Nullable String source, ShardRange entities)
      implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      RowSender out = new RowSender(context, entities.end());
      Predicate<ByteSlice> wanted = CatalogueTables.ofSource(source);
      changes.forEach(
          context.files(),
          span,
          change -> {
            if (change.before() != null) {
              ByteSlice held = wanted.test(change.id()) ? WAS_HELD : ByteSlice.EMPTY;
              out.send(entities, new KeyedRow(change.before().key(), held));
            }
            if (change.after() != null && change.entityDiffers()) {
              out.send(entities, new KeyedRow(change.after().key(), ByteSlice.EMPTY));
            }
          });
      return true;
    }
  }

  @Override
  public EntityChoice.Counts run(TaskContext context) {
    Chooser chooser = new Chooser(this, context);
    if (onlyChanged) {
      try (RowSorter changed = new RowSorter(context)) {
        chooser.chooseAmong(changed.addInput(0, entities.first() + shard).sorted());
      }
    } else {
      for (KeyedRow entity; (entity = chooser.rows.peek()) != null; ) {
        chooser.choose(entity);
      }
    }
    return new EntityChoice.Counts(chooser.members, chooser.alone, chooser.deleted);
  }

  private static final class Chooser {
    private static final int HEAP_BYTES_PER_BYTE = 16;

    private final ChooseEntities task;
    private final TaskContext context;
    private final Predicate<ByteSlice> wanted;
    private final RowSender out;
    private final RowCursor rows;

    /** Reads an entity ahead of {@link #rows} for the source, so that no member is held. */
    private final RowCursor scout;

    private long members;
    private long alone;
    private long deleted;

    Chooser(ChooseEntities task, TaskContext context) {
      this.task = task;
      this.context = context;
      wanted = CatalogueTables.ofSource(task.source);
      out = new RowSender(context, task.ids.end() + 1);
      rows = task.table.read(context.files(), task.entities.span(task.shard));
      scout = task.table.read(context.files(), task.entities.span(task.shard));
    }

    void chooseAmong(RowCursor changed) {
      EntityMerger deletions =
          MergePlan.of(context).merger(context, MergedPages.passOn(out, task.ids.end()));
      for (KeyedRow entity; (entity = changed.peek()) != null; ) {
        boolean wasHeld = takeAny(changed, entity, WAS_HELD::equals);
        rows.skipTo(entity);
        boolean succeeded = rows.isAt(entity) && !isLive(entity);
        // Whatever the reader had, and is not sent again, is deleted.
        if (!choose(entity) && wasHeld) {
          LastingId id = LastingId.ofKey(entity.key());
          deleted++;
          deletions.writeDeletion(id.toString(), succeeded ? successor(id) : null);
        }
      }
      var _ = deletions.finish();
    }

    /** Takes the rows of the next entity, and says whether it has sent the members. */
    boolean choose(KeyedRow entity) {
      if (!isLive(entity) || !isHeld(entity)) {
        rows.forEachAt(entity, _ -> {});
        return false;
      }
      ByteSlice first = Objects.requireNonNull(rows.take()).value();
      ChosenMember member =
          new ChosenMember(
              ByteSlice.of(LastingId.ofKey(entity.key()).toString()), !rows.isAt(entity));
      alone += member.alone() ? 1 : 0;
      send(member, first);
      rows.forEachAt(entity, row -> send(member, row.value()));
      return true;
    }

    private void send(ChosenMember member, ByteSlice id) {
      members++;
      out.send(task.ids, member.row(id));
    }

    private boolean isLive(KeyedRow entity) {
      return rows.isAt(entity)
          && EntityEntries.isMember(Objects.requireNonNull(rows.peek()).value());
    }

    private boolean isHeld(KeyedRow entity) {
      if (task.source == null) {
        return true;
      }
      scout.skipTo(entity);
      return takeAny(scout, entity, wanted);
    }

    private @Nullable String successor(LastingId id) {
      Catalogue.Kept edition =
          context.decision(PublishedChoice.CATALOGUE, Catalogue.class).editions().getFirst();
      return context
          .cached(
              "published",
              PublishedEntities.class,
              () -> PublishedEntities.open(context.files(), edition),
              _ -> (long) HEAP_BYTES_PER_BYTE * edition.file().size())
          .through(context.files())
          .entity(id)
          .map(found -> found.id().toString())
          .orElse(null);
    }

    /** Takes all rows of a key, and says whether any of their values passes a test. */
    private static boolean takeAny(RowCursor cursor, KeyedRow key, Predicate<ByteSlice> test) {
      boolean any = false;
      for (KeyedRow row; (row = cursor.takeAt(key)) != null; ) {
        any = any || test.test(row.value());
      }
      return any;
    }
  }
}
