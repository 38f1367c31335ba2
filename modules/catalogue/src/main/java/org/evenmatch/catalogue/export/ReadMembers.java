package org.evenmatch.catalogue.export;

import java.util.BitSet;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.IntFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Reads the chosen records of one part of the snapshot, and sends them to their entities. A record
 * that is alone in its entity is merged here, and passed on in the partition after the entities.
 */
record ReadMembers(SnapshotPart records, int part, ShardRange entities)
    implements Work<MergeSummary> {
  /** Takes the records of chosen members, as a task's output. */
  static final class Output {
    private final ShardRange entities;
    private final RowSender out;
    private final EntityMerger merger;

    Output(TaskContext context, ShardRange entities) {
      this.entities = entities;
      out = new RowSender(context, entities.end() + 1);
      merger = MergePlan.of(context).merger(context, MergedPages.passOn(out, entities.end()));
    }

    /** It asks for the member of each row once, in order. */
    void add(RecordChunk chunk, IntFunction<ChosenMember> members) {
      IntFunction<@Nullable ByteSlice> contents = merger.contents(chunk);
      for (int row = 0; row < chunk.rows(); row++) {
        ChosenMember member = members.apply(row);
        ByteSlice id = ByteSlice.of(chunk.ids(), row);
        ByteSlice content = contents.apply(row);
        if (content != null && member.alone()) {
          merger.writeAlone(member, id, content);
        } else if (content != null) {
          merger.rows(member, id, content, piece -> out.send(entities, piece));
        }
      }
    }

    MergeSummary finish() {
      return merger.finish();
    }
  }

  /** Merges and stores the entities that were sent to a partition. */
  record Merge(int partition) implements Work<MergeSummary> {
    @Override
    public MergeSummary run(TaskContext context) {
      MergedPages pages = new MergedPages(context);
      EntityMerger merger = MergePlan.of(context).merger(context, pages::add);
      try (RowSorter members = new RowSorter(context)) {
        merger.writeAll(members.addInput(0, partition).sorted());
      }
      MergeSummary summary = merger.finish();
      pages.save();
      return summary;
    }
  }

  @Override
  public MergeSummary run(TaskContext context) {
    BitSet wanted = new BitSet();
    int[] offsets = new int[records.rows()];
    ByteWriter chosen = new ByteWriter();
    RowSender.receive(
        context,
        0,
        part,
        row -> {
          int number = LocateChosen.number(row);
          wanted.set(number);
          offsets[number] = chosen.size();
          row.value().write(chosen);
        });

    Output out = new Output(context, entities);
    PrimitiveIterator.OfInt numbers = wanted.stream().iterator();
    IntFunction<ChosenMember> next =
        _ -> {
          ByteReader in = new ByteReader(chosen.array());
          in.skip(offsets[numbers.nextInt()]);
          return ChosenMember.read(ByteSlice.read(in).reader());
        };
    records.read(
        context, Set.copyOf(MergePlan.of(context).fields()), wanted, chunk -> out.add(chunk, next));
    return out.finish();
  }
}
