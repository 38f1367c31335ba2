package org.evenmatch.result;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;

/**
 * What results before format 8 have in place of {@link Gone}: the ids of the records whose pairs in
 * older layers no longer count, because the records have changed or gone since. Key hashes are cut
 * into equal <i>buckets</i>, and an id is listed in the {@link MaskBucket} of each key that its old
 * version had. A part holds the pairs of only a few keys or of one range of keys, so its reader
 * needs only their buckets.
 *
 * <p>Buckets cut the first 64 bits of the keys' hashes, and a mask file holds consecutive buckets.
 * A pair is masked if either of its ids is masked in the pair's layer. A file's pair count and
 * highest score include its masked pairs, as does its match file. The histogram counts only the
 * pairs that are not masked.
 *
 * @param records the record versions that it masks
 * @param pieces all buckets, in order
 * @param spans for each part that it applies to, the first and the end of each range of buckets
 */
public record Mask(long records, int buckets, List<Piece> pieces, int[][] spans)
    implements FileList {
  /** The mask of a full job's result. */
  public static final Mask NONE = new Mask(0, 0, List.of(), new int[0][]);

  /** So many bytes cost about as much to decode as another read does. */
  private static final int GAP_BYTES = 8 << 10;

  /**
   * Consecutive buckets, end to end in one file.
   *
   * @param starts where each begins, and then the file's size
   */
  public record Piece(FileRef file, int firstBucket, int[] starts) {
    int endBucket() {
      return firstBucket + starts.length - 1;
    }
  }

  /** The buckets that a part's reader needs. Others do no harm, as their ids are masked too. */
  List<FileRange> of(int part) {
    List<FileRange> ranges = new ArrayList<>();
    for (int at = 0; part < spans.length && at < spans[part].length; at += 2) {
      for (FileRange next : between(spans[part][at], spans[part][at + 1])) {
        int from =
            !ranges.isEmpty() && isNear(ranges.getLast(), next)
                ? ranges.removeLast().offset()
                : next.offset();
        ranges.add(new FileRange(next.file(), from, next.offset() + next.length() - from));
      }
    }
    return ranges;
  }

  private static boolean isNear(FileRange one, FileRange later) {
    return one.file().equals(later.file())
        && later.offset() - one.offset() - one.length() <= GAP_BYTES;
  }

  /** Where the buckets from {@code first} up to {@code end} are stored. */
  private List<FileRange> between(int first, int end) {
    List<FileRange> ranges = new ArrayList<>();
    for (Piece piece : pieces) {
      if (piece.firstBucket < end && first < piece.endBucket()) {
        int from = piece.starts[Math.max(0, first - piece.firstBucket)];
        int to = piece.starts[Math.min(end, piece.endBucket()) - piece.firstBucket];
        ranges.add(new FileRange(piece.file, from, to - from));
      }
    }
    return ranges;
  }
}
