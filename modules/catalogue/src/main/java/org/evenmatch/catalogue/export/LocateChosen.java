package org.evenmatch.catalogue.export;

import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Joins one shard's chosen members, its first input, with the places of the records, its second.
 * Each {@link ChosenMember} goes on to the snapshot's part that has the record, under the record's
 * number among the part's live ones. So only ids travel here, and records travel at most once.
 */
record LocateChosen(ShardRange ids, int shard, int parts) implements Work<Boolean> {
  /** The decision that holds a filter of the chosen members' ids. */
  static final String FILTER = "chosen";

  /** Sends the places of one part's records that may be chosen. */
  record SendPlaces(SnapshotPart records, int part, ShardRange ids) implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      Predicate<ByteSlice> chosen = context.decision(FILTER, ChosenFilter.class).open(context);
      RowSender out = new RowSender(context, ids.end());
      AtomicInteger read = new AtomicInteger();
      records.read(
          context,
          Set.of(),
          chunk -> {
            int first = read.getAndAdd(chunk.rows());
            for (int row = 0; row < chunk.rows(); row++) {
              ByteSlice id = ByteSlice.of(chunk.ids(), row);
              if (chosen.test(id)) {
                ByteWriter place = new ByteWriter(2 * Integer.BYTES);
                place.writeInt(part);
                place.writeInt(first + row);
                out.send(ids, new KeyedRow(id, ByteSlice.of(place)));
              }
            }
          });
      return true;
    }
  }

  /** The record's number in a row that this task sent. */
  static int number(KeyedRow located) {
    ByteReader place = located.key().reader();
    place.skip(Integer.BYTES);
    return place.readInt();
  }

  @Override
  public Boolean run(TaskContext context) {
    RowSender out = new RowSender(context, parts);
    try (RowSorter members = new RowSorter(context);
        RowSorter places = new RowSorter(context)) {
      RowCursor chosen = members.addInput(0, ids.first() + shard).sorted();
      places
          .addInput(1, ids.first() + shard)
          .sorted()
          .forEach(
              place -> {
                KeyedRow member = chosen.takeAt(place);
                if (member != null) {
                  ShardRange part = new ShardRange(place.value().reader().readInt(), 1);
                  out.send(part, new KeyedRow(place.value(), member.value()));
                }
              });
      KeyedRow lost = chosen.peek();
      if (lost != null) {
        throw new Failure(
            Failure.Kind.INTERNAL, "the job's snapshot lacks the member " + lost.key());
      }
    }
    return true;
  }
}
