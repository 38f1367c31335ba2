package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.score.Scorer;
import org.evenmatch.task.TaskContext;

/** Sorts runs of members, cuts them into slices, and packs those into files. */
final class RunWriter {
  /** Small files put a giant's slices on many nodes. */
  private static final int FILE_BYTES = 1 << 20;

  private static final int SHORT_BYTES = 64 << 10;

  /** Each goes to nodes that this one may never have called, so saving one by one is slow. */
  private static final int FILES_AT_ONCE = 16;

  /** A run's cost is estimated from this many of its slices. */
  private static final int COSTED_SLICES = 4;

  private final TaskContext context;
  private final Scorer scorer;
  private final int memberBytes;
  private final ByteWriter file = new ByteWriter();
  private final ByteWriter ranks = new ByteWriter();
  private final List<byte[]> unsaved = new ArrayList<>();
  private int files;

  RunWriter(TaskContext context, Scorer scorer, int memberBytes) {
    this.context = context;
    this.scorer = scorer;
    this.memberBytes = memberBytes;
  }

  /** Writes a run as so many slices of equal weight, some of which may be empty. */
  GatherWork.Run write(Members members, int[] sortFields, int count, boolean withSets) {
    int[] order =
        members
            .withSources(RunJob.sources(context))
            .earlierKeys()
            .group(scorer.sort(members.fields(), sortFields));
    int[] bytes = members.bytes();
    long[] weightBefore = new long[order.length + 1];
    for (int rank = 0; rank < order.length; rank++) {
      weightBefore[rank + 1] = weightBefore[rank] + Math.max(memberBytes, bytes[order[rank]]);
    }
    int ranksOffset = ranks.size();
    List<GatherWork.Slice> slices = new ArrayList<>();
    double cost = 0;
    int costed = 0;
    long sliceBytes = 0;
    for (int from = 0, to; slices.size() < count; from = to) {
      int found =
          Arrays.binarySearch(
              weightBefore, weightBefore[order.length] * (slices.size() + 1) / count);
      to = found >= 0 ? found : -found - 1;
      Members slice = members.select(order, from, to);
      if (to > from && slices.size() % Math.ceilDiv(count, COSTED_SLICES) == 0) {
        cost += scorer.cost(slice.fields());
        costed++;
      }
      sliceBytes = Math.max(sliceBytes, slice.heapBytes());
      slices.add(store(slice, withSets));
      context.progress(0);
    }
    return new GatherWork.Run((float) cost / Math.max(1, costed), ranksOffset, slices, sliceBytes);
  }

  /**
   * Saves what is left, and returns where the id hashes start in the last file. A short file has
   * room for them, and otherwise they are one of their own.
   */
  int finish() {
    if (file.size() + ranks.size() > SHORT_BYTES) {
      endFile();
    }
    int start = file.size();
    file.write(ranks.array(), 0, ranks.size());
    endFile();
    saveFiles();
    return start;
  }

  static void writeRanks(Members members, ByteWriter out) {
    for (int row = 0; row < members.size(); row++) {
      out.writeInt((int) EntryFormat.idHash(members.ids(), row));
    }
  }

  /** Appends members to the file with this number. */
  static GatherWork.Slice writeSlice(Members slice, int number, ByteWriter file, boolean withSets) {
    byte[] head = slice.size() == 0 ? new byte[0] : slice.packHead();
    byte[] fields = slice.size() == 0 ? new byte[0] : slice.packFields();
    int offset = file.size();
    file.write(head);
    file.write(fields);
    return new GatherWork.Slice(
        slice.size(),
        number,
        offset,
        head.length,
        fields.length,
        withSets ? slice.earlierKeys().sets() : null);
  }

  private GatherWork.Slice store(Members slice, boolean withSets) {
    writeRanks(slice, ranks);
    GatherWork.Slice stored = writeSlice(slice, files, file, withSets);
    if (file.size() >= FILE_BYTES) {
      endFile();
    }
    if (unsaved.size() >= Math.clamp(context.memory() / 8 / FILE_BYTES, 1, FILES_AT_ONCE)) {
      saveFiles();
    }
    return stored;
  }

  private void endFile() {
    if (file.size() > 0) {
      unsaved.add(file.toArray());
      files++;
      file.truncate(0);
    }
  }

  private void saveFiles() {
    context.spreadingSink().saveAll(unsaved);
    unsaved.clear();
  }
}
