package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.Packed;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** Finds the members that went in the stored sub-blocks of some big blocks. It reads no fields. */
public record RetireWork(List<Search> searches) implements Work<RetireWork.Summary> {
  /** An id with its place in a set. */
  private static final int HEAP_PER_ID = 96;

  /** One block's sub-blocks of members that went, and those that the parent has stored. */
  public record Search(SubBlockFiles went, SubBlockFiles stored) {}

  /** For each search, the stored sub-blocks that lose members. */
  public record Summary(List<List<Shrunk>> shrunk) implements Packed {}

  /** What is left of a search's stored sub-block. */
  public record Shrunk(int subBlock, int size, @Nullable EarlierKeySets sets, byte[] gone) {}

  @Override
  public Summary run(TaskContext context) {
    SubBlockReads reads = new SubBlockReads(context);
    for (Search search : searches) {
      search.went.planAll(reads, false);
      search.stored.planHeads(context, reads);
    }
    return new Summary(searches.stream().map(search -> search(context, reads, search)).toList());
  }

  private static List<Shrunk> search(TaskContext context, SubBlockReads reads, Search search) {
    SubBlockFiles went = search.went();
    SubBlockFiles stored = search.stored();
    List<Shrunk> shrunk = new ArrayList<>();
    Set<String> ids = new HashSet<>();
    LongSet hashes = new LongOpenHashSet();
    for (int subBlock = 0; subBlock < went.slices().size(); subBlock++) {
      Column more = went.stored(subBlock, reads, false).ids();
      for (int row = 0; row < more.rows(); row++) {
        ids.add(more.text(row));
        hashes.add(EntryFormat.idHash(more, row));
      }
      context.needs((long) HEAP_PER_ID * ids.size());
    }
    for (int subBlock = 0; subBlock < stored.slices().size() && !ids.isEmpty(); subBlock++) {
      context.progress(0);
      Members members = stored.heads(subBlock, context, reads);
      BitSet gone = BitSet.valueOf(stored.gone().get(subBlock));
      int before = ids.size();
      for (int row = 0; row < members.size(); row++) {
        // An earlier version of the record may be there too, but that one is gone already.
        if (hashes.contains(EntryFormat.idHash(members.ids(), row))
            && !gone.get(row)
            && ids.remove(members.ids().text(row))) {
          gone.set(row);
        }
      }
      if (ids.size() < before) {
        EarlierKeys left = members.without(gone).earlierKeys();
        shrunk.add(new Shrunk(subBlock, left.rows(), left.sets(), gone.toByteArray()));
      }
    }
    return shrunk;
  }
}
