package org.evenmatch.dataset;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileSink;

/**
 * The rows of a batch's segments that are not in the batch. A dump omits the rows of older segments
 * that it does not keep. Its index has no entry for them.
 *
 * @param starts the number of each segment's first row; they rise, and may leave gaps
 * @param counts how many rows of each segment are omitted
 * @param masks a file of {@link DeadRows} for each {@link #GROUP} of segments that omits any
 */
public record Omissions(List<Integer> starts, List<Integer> counts, List<Part> masks) {
  static final int GROUP = 128;

  /** Stores the omitted rows of the segments with these starts. */
  public static Omissions write(List<Integer> starts, IntFunction<BitSet> omitted, FileSink sink) {
    List<Integer> counts = new ArrayList<>();
    List<Part> masks = new ArrayList<>();
    FileSink listing =
        (content, length) -> {
          masks.add(new Part(sink.save(content, length), null));
          return masks.getLast().file();
        };
    while (counts.size() < starts.size()) {
      int first = counts.size();
      int slots = Math.min(GROUP, starts.size() - first);
      Arrays.stream(DeadRows.write(listing, slots, slot -> omitted.apply(first + slot)))
          .forEach(counts::add);
    }
    return new Omissions(starts, counts, masks);
  }

  List<SnapshotPart.Piece> applyTo(List<Segment> segments) {
    List<SnapshotPart.Piece> pieces = new ArrayList<>();
    for (int i = 0, mask = -1, group = -1; i < segments.size(); i++) {
      DeadRows omitted = null;
      if (counts.get(i) > 0) {
        mask += i / GROUP == group ? 0 : 1;
        group = i / GROUP;
        omitted = new DeadRows(masks.get(mask).file(), i % GROUP, masks.get(mask).extent());
      }
      pieces.add(
          new SnapshotPart.Piece(segments.get(i), segments.get(i).rows() - counts.get(i), omitted));
    }
    return pieces;
  }

  /** With further segments that omit nothing. */
  public Omissions plus(List<Integer> moreStarts) {
    return new Omissions(
        Stream.concat(starts.stream(), moreStarts.stream()).toList(),
        Stream.concat(counts.stream(), moreStarts.stream().map(_ -> 0)).toList(),
        masks);
  }

  Omissions withParts(UnaryOperator<Part> move) {
    return new Omissions(starts, counts, masks.stream().map(move).toList());
  }
}
