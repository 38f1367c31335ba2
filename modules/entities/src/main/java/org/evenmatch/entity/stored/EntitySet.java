package org.evenmatch.entity.stored;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.Shelves;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/**
 * The stored entities of one job at one lowest score. Its directory is a version byte (2) and
 * compressed CBOR. Those of formats before 8 are not read: their entities are computed again.
 *
 * @param grouping a name that only sets with the same records in the same entities share
 * @param parts readers take it in so many equal spans of hashes
 * @param steps how it came from earlier sets, oldest first
 * @param overrides the job's decisions by record, once a repair has needed them
 */
public record EntitySet(
    String grouping,
    long records,
    long entities,
    int parts,
    EntityTables tables,
    LargestEntities largest,
    List<Step> steps,
    @Nullable SortedTable overrides,
    Shelves shelves)
    implements FileList {
  /** A lookup stops counting an entity's records once it has passed this many. */
  public static final int MAX_COUNTED = 1_000_000;

  /** What a list of members may take, with {@link #MEMBER_BYTES} for each beside its id. */
  public static final long MOST_LIST_BYTES = 12 << 20;

  public static final int MEMBER_BYTES = 64;

  private static final int VERSION = 2;
  private static final int ROWS_AT_ONCE = 8192;
  private static final long MOST_PART_ROWS = 2_000_000;

  /**
   * Each keeps a file, and spares a comparison of all records only if so many were not published.
   */
  private static final int MOST_STEPS = 8;

  /**
   * An entity.
   *
   * @param size its number of records; only a lower bound if above {@link #MAX_COUNTED}
   * @param members the first of those records' ids in UTF-8 byte order
   */
  public record Entity(String id, long size, List<String> members) {}

  /**
   * What a run made of an earlier grouping.
   *
   * @param regrouped an empty value under each id that came, went or has another entity id
   */
  public record Step(String from, SortedTable regrouped) {}

  static EntitySet of(
      long records, long entities, int parts, EntityTables tables, LargestEntities largest) {
    return new EntitySet(
        newName(), records, entities, parts, tables, largest, List.of(), null, Shelves.NONE);
  }

  EntitySet next(
      long count, long groups, EntityTables next, LargestEntities ranked, SortedTable regrouped) {
    boolean same = regrouped.pieces().isEmpty();
    List<Step> all = new ArrayList<>(steps);
    if (!same) {
      all.add(new Step(grouping, regrouped));
    }
    return new EntitySet(
        same ? grouping : newName(),
        count,
        groups,
        (int) Math.max(parts, Math.ceilDiv(count, MOST_PART_ROWS)),
        next,
        ranked,
        all.subList(Math.max(0, all.size() - MOST_STEPS), all.size()),
        overrides,
        shelves);
  }

  private static String newName() {
    return UUID.randomUUID().toString();
  }

  public EntitySet with(@Nullable SortedTable decisions) {
    return new EntitySet(
        grouping, records, entities, parts, tables, largest, steps, decisions, shelves);
  }

  /** The same entities, in the layers that a fold has merged. */
  public EntitySet with(FoldedLayers folded) {
    return with(tables.list().stream().map(folded::applyTo).toList(), shelves);
  }

  /** Its tables, for a task. */
  public EntityTables.Carried carried() {
    return new EntityTables.Carried(
        TaskTable.of(tables.records(), shelves, HashSpan.ALL),
        TaskTable.of(tables.entities(), shelves, HashSpan.ALL));
  }

  /** Tables that have every id in which an earlier grouping differs, if this descends from it. */
  public Optional<List<SortedTable>> regroupedSince(@Nullable String earlier) {
    List<SortedTable> since =
        steps.stream().dropWhile(step -> !step.from.equals(earlier)).map(Step::regrouped).toList();
    return since.isEmpty() && !grouping.equals(earlier) ? Optional.empty() : Optional.of(since);
  }

  /** Saves this, and makes it a run's result. */
  public Flow.Commit commit(FileSink sink) {
    Shelves.Stored stored = shelves.next(sink, tables.list(), _ -> true);
    EntitySet head = with(stored.tables(), stored.shelves());
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.write(Wire.compress(head));
    FileRef directory = sink.save(out);
    return new Flow.Commit(directory, FileRefs.in(head, directory), stored.lists());
  }

  /** Makes a stored set a run's result too. */
  public static Flow.Commit commitAgain(FileSource files, FileRef directory) {
    return new Flow.Commit(directory, FileRefs.in(readHead(files, directory), directory));
  }

  /** Reads the file that an {@code EntityFlow} gives as its result. */
  public static EntitySet read(FileSource files, FileRef directory) {
    return read(files, ValueCache.NONE, directory);
  }

  /** The same, without decoding the large layers that the cache has. */
  public static EntitySet read(FileSource files, ValueCache cache, FileRef directory) {
    EntitySet head = readHead(files, directory);
    return head.with(head.shelves.fill(files, cache, head.tables.list()), head.shelves);
  }

  private static EntitySet readHead(FileSource files, FileRef directory) {
    byte[] bytes = files.readShared(directory, 0, directory.size());
    StoredFiles.checkVersion(directory, bytes[0], VERSION);
    return Wire.decode(Arrays.copyOfRange(bytes, 1, bytes.length), EntitySet.class);
  }

  private EntitySet with(List<LayeredTable> both, Shelves other) {
    EntityTables next = new EntityTables(both.getFirst(), both.getLast());
    return new EntitySet(
        grouping, records, entities, parts, next, largest, steps, overrides, other);
  }

  /** Gives one part's record ids and their entities' ids, always in the same order. */
  public void readPart(FileSource files, int part, BiConsumer<Column, Column> rows) {
    readSpan(files, HashSpan.part(part, parts), rows);
  }

  /** The same for any span of hashes. */
  public void readSpan(FileSource files, HashSpan span, BiConsumer<Column, Column> rows) {
    ColumnBuilder ids = new ColumnBuilder();
    ColumnBuilder entityIds = new ColumnBuilder();
    tables
        .records()
        .read(files, span)
        .forEach(
            row -> {
              if (ids.rows() == ROWS_AT_ONCE) {
                rows.accept(ids.build(), entityIds.build());
                ids.clear();
                entityIds.clear();
              }
              row.key().write(ids);
              ids.endRow();
              EntityRows.named(row).write(entityIds);
              entityIds.endRow();
            });
    rows.accept(ids.build(), entityIds.build());
  }

  /** The entity of a record, with up to {@code limit} members. */
  public Optional<Entity> entityOf(FileSource files, String recordId, int limit) {
    ByteSlice id = ByteSlice.of(recordId);
    return tables
        .records()
        .find(files, id)
        .findAny()
        .map(value -> describe(files, EntityRows.named(new KeyedRow(id, value)), limit));
  }

  /** All members of an entity in UTF-8 byte order. They are read as the stream is. */
  public Stream<ByteSlice> members(FileSource files, ByteSlice entity) {
    return Stream.concat(
        Stream.of(entity),
        tables.findEntities(files, List.of(entity)).stream()
            .takeWhile(row -> EntityRows.Link.of(row) == EntityRows.Link.MEMBER)
            .map(EntityRows::named));
  }

  private Entity describe(FileSource files, ByteSlice entity, int limit) {
    List<String> first = new ArrayList<>();
    long size = 0;
    long bytes = 0;
    Iterator<ByteSlice> members = members(files, entity).iterator();
    while (size <= MAX_COUNTED && members.hasNext()) {
      ByteSlice member = members.next();
      bytes += MEMBER_BYTES + member.length();
      if (++size <= limit && bytes <= MOST_LIST_BYTES) {
        first.add(member.toString());
      }
    }
    return new Entity(entity.toString(), size, first);
  }
}
