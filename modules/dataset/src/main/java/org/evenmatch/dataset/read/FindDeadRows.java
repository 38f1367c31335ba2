package org.evenmatch.dataset.read;

import it.unimi.dsi.fastutil.chars.CharArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Merges one slice of the hash range of each of some groups of batches. Every row that is not the
 * latest entry of its id is dead. The batches' segments, in order, are the slots of the output.
 */
record FindDeadRows(List<List<Member>> groups, int slice, int slices) implements Work<DeadCounts> {
  /**
   * What this task needs of a batch.
   *
   * @param toScan by number, the segments in which this task looks for rows of replaced sources
   * @param omitted by segment, the rows that the batch omits, as far as this task passes them on
   * @param displaces whether an entry of the batch overrides one of its own rows
   */
  record Member(
      List<IndexFile> index,
      int[] segmentStarts,
      ReplacedSources replaced,
      Map<Integer, Segment> toScan,
      Map<Integer, DeadRows> omitted,
      boolean displaces) {
    static Member of(Batch batch, ReplacedSources replaced, int slice, int slices) {
      Map<Integer, Segment> toScan = new TreeMap<>();
      for (int i = slice; replaced.any() && i < batch.segments().size(); i += slices) {
        toScan.put(i, batch.segments().get(i));
      }
      Map<Integer, DeadRows> omitted = new TreeMap<>();
      List<SnapshotPart.Piece> pieces = batch.pieces();
      for (int i = slice; i < pieces.size(); i += slices) {
        omitted.computeIfAbsent(i, number -> pieces.get(number).dead());
      }
      return new Member(
          HashRange.slice(slice, slices).filesOf(batch.index()),
          batch.segmentStarts(),
          replaced,
          toScan,
          omitted,
          batch.displaced() > 0);
    }

    Stream<FileRef> files() {
      return Stream.concat(
          index.stream().map(IndexFile::file), omitted.values().stream().map(DeadRows::file));
    }
  }

  @Override
  public DeadCounts run(TaskContext context) {
    FileSource files =
        new SharedFiles(
            context.files(), groups.stream().flatMap(List::stream).flatMap(Member::files));
    List<CharArrayList> slots = new ArrayList<>();
    for (List<Member> group : groups) {
      context.progress(0);
      int[] firstSlot = new int[group.size()];
      for (int i = 0; i < group.size(); i++) {
        Member member = group.get(i);
        int first = slots.size();
        firstSlot[i] = first;
        Stream.generate(CharArrayList::new)
            .limit(member.segmentStarts().length)
            .forEach(slots::add);
        member
            .toScan()
            .forEach(
                (number, segment) ->
                    member
                        .replaced()
                        .rowsOf(segment, files)
                        .forEach(row -> slots.get(first + number).add((char) row)));
        member
            .omitted()
            .forEach(
                (number, rows) ->
                    rows.read(files).stream()
                        .forEach(row -> slots.get(first + number).add((char) row)));
      }
      IndexMerge.run(
          files,
          group.stream().map(Member::index).toList(),
          skimmed(group),
          HashRange.slice(slice, slices),
          (_, member, position, latest) -> {
            if (!latest && IndexFile.holdsRow(position)) {
              int[] starts = group.get(member).segmentStarts();
              int row = IndexFile.row(position);
              int segment = Batch.segmentOf(starts, row);
              slots.get(firstSlot[member] + segment).add((char) (row - starts[segment]));
            }
          });
    }
    int[] counts =
        DeadRows.write(
            context.sink(),
            slots.size(),
            slot -> {
              BitSet rows = new BitSet();
              slots.get(slot).forEach((char row) -> rows.set(row));
              return rows;
            });
    // A slice's counts are partial, and all slices' counts would swell the log.
    return new DeadCounts(slices == 1 ? counts : new int[0]);
  }

  /** The member with most of a group's entries, if only the others can end its rows. */
  private static int skimmed(List<Member> group) {
    long all = group.stream().mapToLong(member -> IndexFile.entriesOf(member.index())).sum();
    return IntStream.range(0, group.size())
        .filter(
            i -> !group.get(i).displaces() && 2 * IndexFile.entriesOf(group.get(i).index()) > all)
        .findFirst()
        .orElse(IndexMerge.NONE);
  }
}
