package org.evenmatch.catalogue.export;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueTables;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Sends the members of one shard's wanted entities, and passes on deletions: of the ids that are
 * retired, and of the entities that the source has left.
 *
 * @param table the shard's part of the table of entities
 * @param only the entity, if {@link Wanted#ONE} is wanted
 */
record ChooseEntities(
    LayeredTable table,
    ChangeTimes times,
    ShardRange entities,
    int shard,
    Wanted wanted,
    @Nullable LastingId only,
    @Nullable String source,
    ShardRange ids)
    implements Work<EntityChoice.Counts> {
  /** Says that a record of the wanted source was in the entity before. */
  private static final ByteSlice WAS_HELD = ByteSlice.of("h");

  /** The last two need what {@link SendChanged} has sent. */
  enum Wanted {
    ALL,
    ONE,
    ALL_AND_DELETIONS,
    CHANGED
  }

  /**
   * Sends the entities that the changed records of a span were in, or are in.
   *
   * @param timed whether a record tells when it changed, and so differs after a change that was
   *     taken back
   */
  record SendChanged(
      PublishedChanges changes,
      HashSpan span,
      @Nullable String source,
      boolean timed,
      ShardRange entities)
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
      if (timed && changes.maySpanSeveral()) {
        changes.forEachEntity(
            context.files(),
            span,
            id -> out.send(entities, new KeyedRow(id.key(), ByteSlice.EMPTY)));
      }
      return true;
    }
  }

  @Override
  public EntityChoice.Counts run(TaskContext context) {
    LongArrayList hashes = new LongArrayList();
    Chooser chooser;
    try (RowSorter changed = new RowSorter(context)) {
      Consumer<KeyedRow> want =
          row -> {
            changed.add(row);
            hashes.add(row.hash());
          };
      if (only != null) {
        Stream.of(new KeyedRow(only.key(), ByteSlice.EMPTY))
            .filter(row -> entities.span(shard).holds(row.hash()))
            .forEach(want);
      } else if (wanted != Wanted.ALL) {
        RowSender.receive(context, 0, entities.first() + shard, want);
      }
      hashes.sort(null);
      chooser =
          new Chooser(
              this,
              context,
              wanted == Wanted.ONE || wanted == Wanted.CHANGED ? hashes.toLongArray() : null);
      chooser.chooseAmong(changed.sorted());
    }
    return new EntityChoice.Counts(
        chooser.members, chooser.alone, chooser.deleted, chooser.refusal);
  }

  private static final class Chooser {
    private static final int HEAP_BYTES_PER_BYTE = 16;

    private final ChooseEntities task;
    private final TaskContext context;
    private final Predicate<ByteSlice> wanted;
    private final RowSender out;
    private final RowCursor rows;
    private final ToLongFunction<KeyedRow> times;

    /** Reads an entity ahead of {@link #rows} for the source, so that no member is held. */
    private final RowCursor scout;

    private long members;
    private long alone;
    private long deleted;
    private @Nullable String refusal;

    /** It reads only the entities with some sorted hashes, or for null all. */
    Chooser(ChooseEntities task, TaskContext context, long @Nullable [] hashes) {
      this.task = task;
      this.context = context;
      wanted = CatalogueTables.ofSource(task.source);
      out = new RowSender(context, task.ids.end() + 1);
      FileSource files = context.files();
      HashSpan span = task.entities.span(task.shard);
      Function<LayeredTable, RowCursor> reader =
          table -> hashes == null ? table.read(files, span) : table.probe(files, hashes);
      rows = reader.apply(task.table);
      times = task.times.inOrder(files, span, reader);
      scout = task.source == null ? rows : reader.apply(task.table);
    }

    void chooseAmong(RowCursor changed) {
      EntityMerger deletions =
          MergePlan.of(context).merger(context, MergedPages.passOn(out, task.ids.end()));
      boolean all = task.wanted == Wanted.ALL || task.wanted == Wanted.ALL_AND_DELETIONS;
      for (KeyedRow entity;
          (entity = all ? RowCursor.first(changed, rows) : changed.peek()) != null; ) {
        long time = times.applyAsLong(entity);
        boolean wasHeld = takeAny(changed, entity, WAS_HELD::equals);
        rows.skipTo(entity);
        boolean succeeded = rows.isAt(entity) && !isLive(entity);
        // Whatever the reader had, and is not sent again, is deleted.
        if (!choose(entity, time) && wasHeld) {
          LastingId id = LastingId.ofKey(entity.key());
          deleted++;
          deletions.writeDeletion(id.toString(), time, succeeded ? successor(id) : null);
        }
      }
      var _ = deletions.finish();
    }

    /** Takes the rows of the next entity, and says whether it has sent the members. */
    boolean choose(KeyedRow entity, long time) {
      if (!isLive(entity) || !isHeld(entity)) {
        rows.forEachAt(entity, _ -> {});
        return false;
      }
      ByteSlice first = Objects.requireNonNull(rows.take()).value();
      ChosenMember member =
          new ChosenMember(
              ByteSlice.of(LastingId.ofKey(entity.key()).toString()), !rows.isAt(entity), time);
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
      PublishedEntities published =
          context
              .cached(
                  "published",
                  PublishedEntities.class,
                  () -> PublishedEntities.open(context.files(), edition),
                  _ -> (long) HEAP_BYTES_PER_BYTE * edition.file().size())
              .through(context.files());
      if (!published.hasLastMembers()) {
        refusal = PublishedEntities.cannotTellSuccessor(id).getMessage();
        return null;
      }
      return published.entity(id).map(found -> found.id().toString()).orElse(null);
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
