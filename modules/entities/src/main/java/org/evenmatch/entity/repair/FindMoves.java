package org.evenmatch.entity.repair;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.entity.split.Marks;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.Scorers;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Plays all further passes over the records that {@link FindDirty} has listed, and returns the
 * decisions that act as moves in the end. It returns none if they outgrow its budget. Sets of
 * decisions are the words of a bitmap.
 *
 * @param sources all that the snapshot has, if the job minds any
 * @param marks the sides of all decisions that act
 * @param parting the decisions that keep records apart
 * @param whole those that still join whole entities
 * @param limits the time is that of one pass
 */
public record FindMoves(
    Snapshot snapshot,
    EntityJob.Shared job,
    LinkedSources sources,
    Map<String, int[]> marks,
    long[] parting,
    long[] whole,
    Budget.Limits limits)
    implements Work<long[]> {
  /** The least that it holds for a record. */
  public static final int RECORD_BYTES = RegionRecords.RECORD_BYTES;

  @Override
  public long[] run(TaskContext context) {
    BitSet moves = new BitSet();
    var _ =
        Budget.within(
            context,
            limits,
            budget -> {
              moves.or(play(context, budget));
              return 0;
            });
    return moves.toLongArray();
  }

  private BitSet play(TaskContext context, Budget budget) {
    EntityJob rules = EntityJob.of(context, job);
    Preparer preparer = new Preparer(RunJob.counted(context, rules.spec()));
    RecordChunk records = read(context, List.copyOf(rules.spec().loadedFields()), preparer, budget);
    SortedMap<ByteSlice, Integer> rows = new TreeMap<>();
    for (int row = 0; row < records.rows(); row++) {
      rows.put(new IdView().set(records.ids(), row).copy(), row);
    }
    List<ByteSlice> ids = List.copyOf(rows.keySet());
    int[] origins = new int[ids.size()];
    Arrays.fill(origins, RegionJoiner.ALONE);
    RegionJoiner joiner =
        new RegionMembers(ids, sources)
            .joiner(
                rules,
                Scorers.create(rules.spec().model()),
                preparer.prepare(records),
                id -> Objects.requireNonNull(rows.get(id)),
                new PossibleMatches(ids.size()),
                origins,
                budget);
    BitSet parts = BitSet.valueOf(parting);
    BitSet joinsWhole = BitSet.valueOf(whole);
    for (int member = 0; member < ids.size(); member++) {
      for (int mark : marks.getOrDefault(ids.get(member).toString(), new int[0])) {
        int decision = Marks.decision(mark);
        joiner.add(member, mark, !parts.get(decision), joinsWhole.get(decision));
      }
    }
    var _ =
        joiner.join(
            () -> {
              context.progress(0);
              budget.renew();
            });
    return joiner.moves();
  }

  private RecordChunk read(
      TaskContext context, List<String> fields, Preparer preparer, Budget budget) {
    List<String> listed = new ArrayList<>();
    RecordWriter.readEach(
        context.input(0),
        FindDirty.LISTED,
        in -> {
          ByteSlice id = ByteSlice.read(in);
          budget.hold(RECORD_BYTES + (long) id.length());
          listed.add(id.toString());
          in.skip(in.readVarInt() + 1);
        });
    ColumnBuilder ids = new ColumnBuilder();
    List<ColumnBuilder> values = fields.stream().map(_ -> new ColumnBuilder()).toList();
    RecordLookup.visitSegments(
        FileWork.Runner.here(context.files()),
        snapshot,
        listed,
        _ -> fields,
        chunk -> {
          budget.hold(
              (1L + (long) RegionRecords.GROWTH * preparer.growth()) * Chunks.rawBytes(chunk));
          ids.addAll(chunk.ids());
          for (int field = 0; field < fields.size(); field++) {
            values.get(field).addAll(chunk.field(fields.get(field)));
          }
        });
    Map<String, Column> columns = new HashMap<>();
    for (int field = 0; field < fields.size(); field++) {
      columns.put(fields.get(field), values.get(field).build());
    }
    return new RecordChunk(ids.build(), columns, new BitSet());
  }
}
