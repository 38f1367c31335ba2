package org.evenmatch.catalogue.history;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.HistorySegment;
import org.evenmatch.catalogue.Labelled;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.entity.stored.KeyProbes;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Sends the rows that a {@link HistorySegment} has of one publication, a table to a partition.
 *
 * @param own its changes, unless they stay in their own table
 * @param next null if it gets no images
 */
record SendPublication(
    HistorySegment.Entry entry, PublishedChanges.@Nullable Step own, @Nullable Next next)
    implements Work<Long> {
  static final int ENTRIES = 0;
  static final int CHANGES = 1;

  /** The {@link HistorySegment.Images#tables} follow, in their order. */
  static final int IMAGES = 2;

  static final int TABLES = IMAGES + 5;
  static final int READ_BYTES = 256 << 10;

  /**
   * What the next publication changed in this one's edition.
   *
   * @param records those of the edition that it has rewritten
   * @param commonValues its own table of those, if it has one
   */
  record Next(
      PublishedChanges.Step changes,
      Catalogue.Kept edition,
      List<StoredImages> records,
      @Nullable FileRef commonValues) {}

  @Override
  public Long run(TaskContext context) {
    RowSender out = new RowSender(context, TABLES);
    out.send(new ShardRange(ENTRIES, 1), entry.row());
    if (own != null) {
      own.read(context.files(), HashSpan.ALL, READ_BYTES).forEach(row -> send(out, CHANGES, row));
    }
    if (next != null) {
      sendImages(next, context, out);
      BandImages.send(
          context.files(),
          BandImages.tableOf(next.edition),
          next.commonValues,
          row -> send(out, IMAGES + 4, row));
    }
    return out.sent();
  }

  private void sendImages(Next later, TaskContext context, RowSender out) {
    FileSource files = context.files();
    Set<ByteSlice> named = new LinkedHashSet<>();
    Set<ByteSlice> regrouped = new LinkedHashSet<>();
    for (RecordChange change :
        later.changes.read(files, HashSpan.ALL, READ_BYTES).stream()
            .map(RecordChange::of)
            .toList()) {
      change.entities().map(LastingId::key).forEach(named::add);
      if (change.entityDiffers()) {
        change.entities().map(LastingId::key).forEach(regrouped::add);
      }
      if (change.before() == null) {
        send(out, IMAGES, absent(change.id()));
        send(out, IMAGES + 3, absent(change.id()));
      }
      if (change.after() == null) {
        regrouped.add(EntityEntries.Departure.key(change.id()));
      }
    }
    sendEntities(
        regrouped, PublishedEntities.open(files, context.kept(), later.edition), files, out);
    ChangeTimes times = Objects.requireNonNull(later.edition.times()).open(files);
    ToLongFunction<KeyedRow> timeOf =
        times.inOrder(files, HashSpan.ALL, table -> KeyProbes.find(files, table, named));
    named.stream()
        .map(SendPublication::absent)
        .sorted()
        .forEach(id -> send(out, IMAGES + 2, id.with(ByteSlice.ofNumber(timeOf.applyAsLong(id)))));
    StoredImages.forEach(context, later.records, image -> send(out, IMAGES + 3, image));
  }

  /**
   * Sends some keys' rows of the table of entities, and their members' rows of the table of
   * records.
   */
  private void sendEntities(
      Set<ByteSlice> keys, PublishedEntities edition, FileSource files, RowSender out) {
    Map<ByteSlice, ByteSlice> firstMembers = new HashMap<>();
    Set<ByteSlice> lacking = new LinkedHashSet<>(keys);
    KeyProbes.find(files, edition.entities(), keys)
        .forEach(
            row -> {
              lacking.remove(row.key());
              send(out, IMAGES + 1, row);
              if (EntityEntries.isMember(row.value()) && !firstMembers.containsKey(row.key())) {
                firstMembers.put(
                    ByteSlice.of(row.key().toArray()), ByteSlice.of(row.value().toArray()));
              }
            });
    lacking.forEach(key -> send(out, IMAGES + 1, absent(key)));
    // An entity's members share their entry. They may be too many to hold, so they are read again.
    Map<ByteSlice, RecordEntry> entries = new HashMap<>();
    KeyProbes.find(files, edition.records(), firstMembers.values())
        .forEach(
            row -> {
              ByteSlice member = ByteSlice.of(row.key().toArray());
              entries.put(
                  member,
                  RecordEntry.of(new KeyedRow(member, ByteSlice.of(row.value().toArray()))));
            });
    KeyProbes.find(files, edition.entities(), firstMembers.keySet()).stream()
        .filter(row -> EntityEntries.isMember(row.value()))
        .forEach(
            row ->
                send(
                    out,
                    IMAGES,
                    Objects.requireNonNull(entries.get(firstMembers.get(row.key())))
                        .row(row.value())));
  }

  private static KeyedRow absent(ByteSlice key) {
    return new KeyedRow(key, ByteSlice.EMPTY);
  }

  private void send(RowSender out, int table, KeyedRow row) {
    out.send(new ShardRange(table, 1), Labelled.row(entry.info().number(), row));
  }
}
