package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;

/**
 * Where the sub-blocks of one task are stored.
 *
 * @param slices for each sub-block four numbers a slice: its file, its offset, and the bytes of its
 *     head and of its fields
 * @param gone see {@link SubBlock}
 */
public record SubBlockFiles(List<FileRef> files, List<int[]> slices, List<byte[]> gone) {
  public static SubBlockFiles of(List<SubBlock> subBlocks) {
    List<FileRef> files = new ArrayList<>();
    Map<String, Integer> numbers = new HashMap<>();
    List<int[]> slices = new ArrayList<>(subBlocks.size());
    for (SubBlock subBlock : subBlocks) {
      int[] places = new int[4 * subBlock.slices().size()];
      int at = 0;
      for (SubBlock.Slice slice : subBlock.slices()) {
        Integer known = numbers.putIfAbsent(slice.file().name(), files.size());
        places[at++] = known != null ? known : files.size();
        places[at++] = slice.place().offset();
        places[at++] = slice.place().headBytes();
        places[at++] = slice.place().fieldBytes();
        if (known == null) {
          files.add(slice.file());
        }
      }
      slices.add(places);
    }
    return new SubBlockFiles(files, slices, subBlocks.stream().map(SubBlock::gone).toList());
  }

  /** Tells a sub-block from all others of its run. It must have members. */
  public String name(int subBlock) {
    int[] places = slices.get(subBlock);
    return files.get(places[0]).name() + "@" + places[1];
  }

  /** Tells a sub-block's slices from those of any other, whatever its run. */
  String wholeName(int subBlock) {
    int[] places = slices.get(subBlock);
    StringBuilder name = new StringBuilder();
    for (int at = 0; at < places.length; at += 4) {
      name.append(' ').append(files.get(places[at]).name()).append('@').append(places[at + 1]);
    }
    return name.toString();
  }

  /** A sub-block's members. It must have slices. */
  public Members members(int subBlock, TaskContext context) {
    return members(subBlock, context, context.files());
  }

  public Members members(int subBlock, TaskContext context, FileSource source) {
    return remaining(subBlock, context, stored(subBlock, source, true));
  }

  /** A sub-block's earlier keys, without any of its fields. */
  EarlierKeys earlierKeys(int subBlock, TaskContext context, FileSource source) {
    return remaining(subBlock, context, heads(subBlock, context, source)).earlierKeys();
  }

  /** Plans to read the {@link #heads} of all sub-blocks that this worker has not kept. */
  void planHeads(TaskContext context, SubBlockReads reads) {
    IntStream.range(0, slices.size())
        .filter(subBlock -> !context.kept().has(wholeName(subBlock), Members.class))
        .forEach(subBlock -> reads.plan(this, subBlock, false));
  }

  void planAll(SubBlockReads reads, boolean withFields) {
    IntStream.range(0, slices.size()).forEach(subBlock -> reads.plan(this, subBlock, withFields));
  }

  /** All stored members without their fields. A worker keeps those for later rounds. */
  Members heads(int subBlock, TaskContext context, FileSource source) {
    return context
        .kept()
        .get(
            wholeName(subBlock),
            Members.class,
            () -> stored(subBlock, source, false),
            members -> 1 + members.heapBytes() + 4L * members.size());
  }

  /** All members of a sub-block's slices, also those that are gone. */
  Members stored(int subBlock, FileSource source, boolean withFields) {
    int[] places = slices.get(subBlock);
    List<Members> read = new ArrayList<>();
    for (byte[] slice : source.readAll(ranges(subBlock, withFields))) {
      read.add(Members.unpack(slice, places[4 * read.size() + 2]));
    }
    return read.size() == 1 ? read.getFirst() : Members.concatenate(read);
  }

  private Members remaining(int subBlock, TaskContext context, Members stored) {
    return stored.without(BitSet.valueOf(gone.get(subBlock))).withSources(RunJob.sources(context));
  }

  List<FileRange> ranges(int subBlock, boolean withFields) {
    int[] places = slices.get(subBlock);
    List<FileRange> ranges = new ArrayList<>();
    for (int at = 0; at < places.length; at += 4) {
      int length = places[at + 2] + (withFields ? places[at + 3] : 0);
      ranges.add(new FileRange(files.get(places[at]), places[at + 1], length));
    }
    return ranges;
  }
}
