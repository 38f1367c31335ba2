package org.evenmatch.train;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.LongToIntFunction;
import org.evenmatch.evaluate.LabelledRecords;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.Keys;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Which keys and records may be drawn. The keys' range is cut into slices, of which the sample
 * takes as many as it has room for.
 *
 * @param anchorKeys if given, the blocks are those of {@link Anchors}, who are {@code keyShare} of
 *     the records that may own pairs
 */
record SampleDesign(
    double keyShare, double randomShare, int[] named, @Nullable FileRef anchorKeys) {
  static final int SLICES = 1024;

  /** The partition of the records that are drawn by their ids. Each slice has one before it. */
  static final int BY_ID = SLICES;

  static final int PARTITIONS = SLICES + 1;

  private static final int MOST_KEYS_PER_RULE = 16;

  /** Where a hash lies between 0 and 1. */
  static double place(long hash) {
    return (hash >>> 11) * 0x1p-53;
  }

  /** A short hash of an id as the labels spell it. */
  static int name(String id) {
    return Hashing.xxh3_64().hashCharsToInt(id);
  }

  /**
   * Visits the indexes of a row's keys. Of a long list, only those with the lowest hashes count.
   */
  static void forEachKey(Keys keys, int row, IntConsumer indexes) {
    int first = keys.rowStarts()[row];
    for (int key = first; key < keys.rowStarts()[row + 1]; key++) {
      int earlier = key - MOST_KEYS_PER_RULE;
      if (earlier < first || keys.rules()[earlier] != keys.rules()[key]) {
        indexes.accept(key);
      }
    }
  }

  /** Gives a key's slice, or {@link #SLICES} if it is in none. */
  LongToIntFunction slices(TaskContext context) {
    return anchorKeys == null ? key -> slice(key, keyShare) : Anchors.slices(context, anchorKeys);
  }

  /** The slice of a hash, where the slices cover this share of all hashes. */
  static int slice(long hash, double share) {
    return place(hash) < share ? (int) (place(hash) / share * SLICES) : SLICES;
  }

  boolean drawsAtRandom(long idHash) {
    return place(idHash) < randomShare;
  }

  boolean drawsById(long idHash, Column ids, int row) {
    return drawsAtRandom(idHash)
        || (named.length > 0
            && LabelledRecords.spellings(ids.text(row)).stream()
                .anyMatch(id -> Arrays.binarySearch(named, name(id)) >= 0));
  }
}
