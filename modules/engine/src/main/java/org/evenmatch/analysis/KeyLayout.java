package org.evenmatch.analysis;

import org.evenmatch.task.TaskContext;

/**
 * Where the keys stage writes. Its partitions are the buckets of small blocks, then one for kept
 * records, one for records with many keys, and one for each big key. A preview's samples follow.
 *
 * @param firstNewKey the blocks of earlier big keys are under way already, and get no entries
 * @param sampleRate 0 in a job. A preview's entries carry only their record's id, but one in so
 *     many small keys and some members of a few big ones are also written whole.
 */
public record KeyLayout(
    int parts, int buckets, BigKeys big, int firstNewKey, int sampleRate, EntryCode code) {
  /** The name of the first round's decision. */
  static final String FIRST = "layout";

  public static final int SAMPLED_MEMBERS = 4096;
  static final int SAMPLED_KEYS = 16;

  public boolean withFields() {
    return sampleRate == 0;
  }

  /**
   * Whether entries have stubs, and the parts hold {@link KeptRecords} until they are asked for.
   */
  public boolean keysFirst() {
    return withFields() && code.paysToSendKeysFirst();
  }

  public boolean isSampled(int bigKey) {
    return !withFields() && bigKey - firstNewKey < SAMPLED_KEYS;
  }

  /**
   * A big block's sample is its members with the lowest hashes of ids. This tells whether the
   * latest of a part's {@code members} so far may be one of them.
   */
  static boolean isDrawn(long idHash, long members) {
    return Math.unsignedMultiplyHigh(idHash, members) < SAMPLED_MEMBERS;
  }

  /** The sample of a big key, or for -1 that of the small ones. */
  public int samplePartition(int bigKey) {
    return bigPartition(big.size()) + (bigKey < 0 ? SAMPLED_KEYS : bigKey - firstNewKey);
  }

  /** The layout that the flow has decided under this name. */
  static KeyLayout of(TaskContext context, String decision) {
    return context.decision(decision, KeyLayout.class);
  }

  public int keptPartition() {
    return buckets;
  }

  public int widePartition() {
    return buckets + 1;
  }

  public int bigPartition(int key) {
    return buckets + 2 + key;
  }

  int partitions() {
    return withFields() ? bigPartition(big.size()) : samplePartition(-1) + 1;
  }
}
