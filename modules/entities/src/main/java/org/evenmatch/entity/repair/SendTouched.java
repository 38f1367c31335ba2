package org.evenmatch.entity.repair;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.SectionComponents;
import org.evenmatch.entity.component.SectionReader;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.files.FetchedRanges;
import org.evenmatch.record.Column;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends {@link Touched} ids to its first partition, and returns their number, with repeats. Each id
 * also goes to one of the partitions that {@link LabelTouched} reads.
 *
 * @param versions records that went or came. A decision to join one may wake or rest by that.
 * @param files new pairs, of which the matches count
 * @param decided the ids of each override that has changed
 */
public record SendTouched(
    List<SnapshotPart> versions,
    List<MaskedFile> files,
    List<List<String>> decided,
    SortedTable overrides,
    EntityJob.Shared job)
    implements Work<Long> {
  /** Only those of some decisions. */
  public SendTouched(List<List<String>> decided, EntityJob.Shared job) {
    this(List.of(), List.of(), decided, SortedTable.EMPTY, job);
  }

  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(1 + LabelTouched.PARTITIONS));
    long[] sent = {0};
    BiConsumer<Touched.Cause, List<ByteSlice>> send =
        (cause, ids) -> {
          new Touched(cause, ids).send(out, 0);
          ids.forEach(id -> LabelTouched.send(id, out));
          sent[0] += ids.size();
        };
    decided.forEach(
        ids -> send.accept(Touched.Cause.DECIDED, ids.stream().map(ByteSlice::of).toList()));
    for (SnapshotPart part : versions) {
      part.read(
          context,
          new FetchedRanges(
              context.files(),
              part.pieces().stream().map(piece -> piece.segment().part().range()).toList()),
          _ -> false,
          chunk -> {
            List<ByteSlice> ids = slices(chunk.ids(), IntStream.range(0, chunk.rows()));
            ids.forEach(id -> send.accept(Touched.Cause.CHANGED, List.of(id)));
            DecisionTable.find(
                context.files(),
                overrides,
                ids,
                (id, entry) -> {
                  if (entry.joins()) {
                    send.accept(Touched.Cause.DECIDED, List.of(id, entry.partner()));
                  }
                });
          });
    }
    if (!files.isEmpty()) {
      LongPredicate matches = EntityJob.of(context, job)::isMatch;
      SectionReader.forEach(
          context,
          files,
          matches,
          section -> {
            Column members = section.ids();
            new SectionComponents(section, members.rows(), matches)
                .forEach(
                    rows -> send.accept(Touched.Cause.MATCHED, slices(members, rows.intStream())));
          });
    }
    return sent[0];
  }

  private static List<ByteSlice> slices(Column ids, IntStream rows) {
    return rows.mapToObj(row -> ByteSlice.of(ids, row)).toList();
  }
}
