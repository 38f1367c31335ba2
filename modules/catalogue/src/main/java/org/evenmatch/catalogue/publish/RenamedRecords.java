package org.evenmatch.catalogue.publish;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.RecordEntry;
import org.evenmatch.catalogue.RenamedIds;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.table.TableLayout;
import org.evenmatch.task.Stage;

/**
 * What the renamings since the latest publication make of its records. The rest of the flow pairs
 * the entities as if the records had been published under their new ids. See
 * journal/renamed-records.md.
 *
 * @param entries a layer over the table of records. It has a tombstone for each id that a record
 *     has left, and for each id that one has taken that record's entry, followed by its former id.
 * @param heirs for each tombstone, the name by which {@link RenamedIds} follows the record that has
 *     the id now
 * @param ids those of the next edition
 */
record RenamedRecords(SortedTable entries, SortedTable heirs, RenamedIds ids) {

  private static final int READ_BYTES = 512 << 10;

  /** Runs no stage if nothing was renamed. */
  static RenamedRecords of(
      PublishStages stages, long issue, List<Renaming> renamings, PublishedEntities published) {
    List<List<Renaming>> rounds = ComposeRenamings.rounds(renamings);
    RenamedIds ids = published.renamedIds();
    if (rounds.isEmpty()) {
      return new RenamedRecords(SortedTable.EMPTY, SortedTable.EMPTY, ids);
    }
    long rows = 3 * rounds.stream().flatMap(List::stream).mapToLong(Renaming::rows).sum();
    stages.expect(rows);
    ShardRange shards = new ShardRange(0, stages.shards(rows));
    PublishStages.Sent claims = claim(stages, rounds, shards, published.records());
    TableSaves.Update update = TableSaves.Update.of(stages, ids.table(), rows);
    ShardRange leads = shards.then(update.shards());
    ShardRange named = leads.then(shards.count());
    Stage<Long> moved =
        stages.receive(
            "move-entries",
            Long.class,
            List.of(claims),
            shard -> new MoveEntries(issue, shard, shards, leads, named));
    TableSaves saves = new TableSaves(stages);
    Supplier<SortedTable> entries =
        saves.add(TableLayout.PLAIN.forLayer(), new PublishStages.Sent(moved, shards));
    Supplier<LayeredTable> table = saves.add(update, new PublishStages.Sent(moved, leads));
    Supplier<SortedTable> heirs =
        saves.add(TableLayout.PLAIN.forLayer(), new PublishStages.Sent(moved, named));
    saves.submit("save-renamed");
    return new RenamedRecords(entries.get(), heirs.get(), new RenamedIds(table.get()));
  }

  private static PublishStages.Sent claim(
      PublishStages stages,
      List<List<Renaming>> rounds,
      ShardRange shards,
      LayeredTable published) {
    List<PublishStages.Sent> traces = List.of();
    for (int round = 0; round < rounds.size(); round++) {
      int number = round;
      boolean last = round == rounds.size() - 1;

      List<PublishStages.Sent> inputs = new ArrayList<>(traces);
      inputs.addFirst(send(stages, "renamings-" + round, rounds.get(round), shards));
      Stage<Long> composed =
          stages.receive(
              "compose-" + round,
              Long.class,
              inputs,
              shard -> new ComposeRenamings(number, shard, last, shards));
      traces = List.of(new PublishStages.Sent(composed, shards));
    }
    return new PublishStages.Sent(
        stages.receive(
            "claim-ids",
            Long.class,
            traces,
            part -> new MoveEntries.Claim(part, published.within(shards.span(part)), shards)),
        shards);
  }

  private static PublishStages.Sent send(
      PublishStages stages, String name, List<Renaming> round, ShardRange shards) {
    List<Renaming> parts = round.stream().flatMap(each -> each.parts().stream()).toList();
    return new PublishStages.Sent(
        stages.scanSpans(
            name,
            Long.class,
            parts.size(),
            round.stream().mapToLong(Renaming::rows).sum(),
            LayeredTable.EMPTY,
            (part, _) -> new ComposeRenamings.Send(parts.get(part), shards),
            _ -> List.of()),
        shards);
  }

  static KeyedRow row(ByteSlice id, RecordEntry entry, ByteSlice formerId) {
    ByteWriter value = new ByteWriter(64);
    value.write(entry.row(id).value().toArray());
    formerId.write(value);
    return new KeyedRow(id, ByteSlice.of(value));
  }

  /** Reads a {@link #row}. */
  static ByteSlice formerId(KeyedRow row) {
    ByteReader in = row.value().reader();
    var _ = RecordEntry.read(row.key(), in);
    return ByteSlice.read(in);
  }

  /** The published table of records, under the new ids. */
  static LayeredTable over(LayeredTable published, SortedTable entries) {
    return entries.pieces().isEmpty() ? published : published.under(List.of(entries));
  }

  /** The rows of {@link #entries} in a span, with the tombstones. */
  static RowCursor read(SortedTable entries, FileSource files, HashSpan span) {
    return entries.read(files, span, READ_BYTES);
  }
}
