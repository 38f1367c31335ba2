package org.evenmatch.catalogue.publish;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.evenmatch.catalogue.IdImport;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.entity.stored.EntityRows;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.record.Text;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Makes {@link OldIds} stand in for the publication before the first. Their rows go to their old
 * entities, which find their first records, and then to their records, which travel on as usual.
 */
final class ImportStages {
  /** No publication issues so many ids. */
  private static final long MOST_NEW_IDS = 1L << 40;

  private static final ShardRange REPEATS = new ShardRange(0, 1);

  private final PublishStages stages;
  private final OldIds table;
  private final Stage<Long> read;
  private final TouchedEntities touched;

  ImportStages(PublishStages stages, EntitySet set, OldIds table, long issue) {
    this.stages = stages;
    this.table = table;
    long rows = Math.max(table.rows(), set.records());
    stages.expect(rows);
    ShardRange entities = new ShardRange(0, stages.shards(table.rows()));
    ShardRange records = new ShardRange(0, Math.max(set.parts(), entities.count()));
    ShardRange members = REPEATS.then(stages.shards(rows));
    read =
        stages.spread(
            "old-ids",
            Long.class,
            table.files().size(),
            file -> new Read(table.files().get(file), issue, entities));
    PublishStages.Sent entries =
        new PublishStages.Sent(
            stages.receive(
                "old-entities",
                Long.class,
                List.of(new PublishStages.Sent(read, entities)),
                shard -> new FindFirsts(shard, records)),
            records);
    Stage<Long> sent =
        stages.scanSpans(
            "members",
            Long.class,
            records.count(),
            rows,
            set.tables().records(),
            (part, own) -> new Join(part, records.span(part), own, members),
            part -> List.of(entries.input(part)));
    touched = TouchedEntities.all(sent, members, set.records());
  }

  TouchedEntities touched() {
    return touched;
  }

  /** See {@link IdImport}. */
  long lastSerial() {
    return read.await().stream().mapToLong(Stage.Accepted::summary).max().orElse(0);
  }

  /** Why the table cannot be used, if it cannot. */
  Optional<String> refusal() {
    if (lastSerial() > LastingId.SERIAL_LIMIT - MOST_NEW_IDS) {
      return Optional.of(
          "the old id that ends in -" + lastSerial() + " leaves no room for new ids");
    }
    PublishStages.Sent repeats = new PublishStages.Sent(touched.stage(), REPEATS);
    String id =
        stages
            .receive("old-repeats", String.class, List.of(repeats), _ -> new FindRepeat())
            .await()
            .getFirst()
            .summary();
    if (!id.isEmpty()) {
      return Optional.of("the table of old ids has the id '" + Text.first(id, 200) + "' twice");
    }
    return PublishStages.sum(touched.stage()) < table.rows() + touched.regrouped()
        ? Optional.empty()
        : Optional.of(
            "the table of old ids names no record of the job; an id starts with its source, as in lib1:42");
  }

  /**
   * A row for the {@link #report}, which says that some of an old entity's records are in a new
   * one.
   *
   * @param now null for one record that the job lacks
   */
  static KeyedRow share(LastingId old, @Nullable LastingId now) {
    int kind = now == null ? Count.UNKNOWN : now.equals(old) ? Count.SAME : Count.OTHER;
    return new KeyedRow(old.key(), ByteSlice.of(new byte[] {(byte) kind}));
  }

  /** Submits the stage that counts the {@link #share}s. */
  Supplier<@Nullable IdImport> report(PublishStages.Sent shares) {
    Stage<IdImport> counted =
        stages.receive(
            "old-report",
            IdImport.class,
            List.of(shares),
            shard -> new Count(shares.shards().first() + shard));
    return () ->
        counted.await().stream()
            .map(Stage.Accepted::summary)
            .reduce(new IdImport(0, 0, 0, 0, table.rows(), 0, lastSerial()), IdImport::plus);
  }

  /**
   * Sends a file's records to their old entities. Returns the highest serial of the old ids that
   * look like ones which this run or a later one could issue.
   */
  record Read(FileRef file, long issue, ShardRange entities) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, entities.end());
      long[] lastSerial = {0};
      OldIds.forEach(
          context.files(),
          file,
          (record, entity) -> {
            out.send(entities, new KeyedRow(entity, record));
            if (entity.reader().readByte() == 'e') {
              LastingId.issued(entity.toString())
                  .filter(alike -> alike.issue() >= issue)
                  .ifPresent(alike -> lastSerial[0] = Math.max(lastSerial[0], alike.serial()));
            }
          });
      return lastSerial[0];
    }
  }

  /** Sends each record of some old entities the entry that a publication would have for it. */
  record FindFirsts(int shard, ShardRange records) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, records.end());
      try (RowSorter sorter = new RowSorter(context)) {
        RowCursor rows = sorter.addInput(0, shard).sorted();
        for (KeyedRow first; (first = rows.peek()) != null; ) {
          RecordEntry entry =
              new RecordEntry(
                  LastingId.imported(first.key().toString()), first.value(), first.value());
          rows.forEachAt(first, row -> out.send(records, entry.row(row.value())));
        }
      }
      return out.sent();
    }
  }

  /**
   * Sends a span's records, the job's and the table's, to their new entities, and returns their
   * number. It stops at an id that the table repeats.
   */
  record Join(int part, HashSpan span, LayeredTable records, ShardRange members)
      implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      RowSender out = new RowSender(context, members.end());
      try (RowSorter sorter = new RowSorter(context)) {
        RowCursor earlier = sorter.addInput(0, part).sorted();
        RowCursor later = records.read(context.files(), span);
        for (KeyedRow id; (id = RowCursor.first(earlier, later)) != null; ) {
          KeyedRow old = earlier.takeAt(id);
          if (earlier.isAt(id)) {
            out.send(REPEATS, id.with(ByteSlice.EMPTY));
            break;
          }
          KeyedRow now = later.takeAt(id);
          out.send(
              members,
              new TouchedMember(
                      id.key(), now == null, old == null ? null : RecordEntry.of(old), null)
                  .row(now == null ? id.key() : EntityRows.named(now)));
        }
      }
      return out.sent();
    }
  }

  /** Returns a repeated id, or the empty text. */
  record FindRepeat() implements Work<String> {
    @Override
    public String run(TaskContext context) {
      try (RowSorter sorter = new RowSorter(context)) {
        KeyedRow first = sorter.addInput(0, REPEATS.first()).sorted().peek();
        return first == null ? "" : first.key().toString();
      }
    }
  }

  /** Tells what became of each old id in one partition. */
  record Count(int partition) implements Work<IdImport> {
    private static final int UNKNOWN = 0;
    private static final int SAME = 1;
    private static final int OTHER = 2;

    @Override
    public IdImport run(TaskContext context) {
      IdImport sum = IdImport.NONE;
      try (RowSorter sorter = new RowSorter(context)) {
        RowCursor shares = sorter.addInput(0, partition).sorted();
        while (shares.peek() != null) {
          sum = sum.plus(fate(shares));
        }
      }
      return sum;
    }

    private static IdImport fate(RowCursor shares) {
      KeyedRow id = Objects.requireNonNull(shares.peek());
      long[] parts = new long[OTHER + 1];
      shares.forEachAt(id, row -> parts[row.value().reader().readByte()]++);
      long entities = parts[SAME] + parts[OTHER];
      return new IdImport(
          entities == 1 ? parts[SAME] : 0,
          entities == 1 ? parts[OTHER] : 0,
          entities > 1 ? 1 : 0,
          entities == 0 ? 1 : 0,
          0,
          parts[UNKNOWN],
          0);
    }
  }
}
