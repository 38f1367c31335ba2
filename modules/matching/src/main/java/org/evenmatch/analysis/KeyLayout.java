package org.evenmatch.analysis;

import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Where the keys stage writes. Its partitions are the buckets of small blocks, then one for kept
 * records, one for records with many keys, and one for each row of the matrix. A job's {@link
 * KeyPostings} or a preview's samples follow.
 *
 * @param firstNewKey the blocks of earlier big keys are under way already, and get no entries
 * @param sampleRate 0 in a job. A preview's entries carry only their record's id, but one in so
 *     many small keys and some members of a few big ones are also written whole.
 * @param tableShards 0 if the job keeps no tables
 * @param changes null except in a change round. Each entry then ends with its record's {@link
 *     ChangeKind}, and a big key has a row for each kind.
 */
public record KeyLayout(
    int parts,
    int buckets,
    BigKeys big,
    int firstNewKey,
    int sampleRate,
    EntryCode code,
    int tableShards,
    @Nullable ChangeScope changes) {

  public static final int SAMPLED_MEMBERS = 4096;
  static final int SAMPLED_KEYS = 16;

  public boolean withFields() {
    return sampleRate == 0;
  }

  /**
   * Whether entries have stubs, and the parts hold {@link KeptRecords} until they are asked for.
   */
  public boolean keysFirst() {
    return withFields() && (changes == null || !changes.ofFew()) && code.paysToSendKeysFirst();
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

  public int bigPartition(int row) {
    return buckets + 2 + row;
  }

  public ShardRange postings() {
    return new ShardRange(bigPartition(rows()), tableShards);
  }

  /** The bytes that end each entry, and tell its record's kind. */
  int markBytes() {
    return changes == null ? 0 : 1;
  }

  /** How many big keys the tables know by their numbers. */
  int numberedKeys() {
    return changes == null ? big.size() : changes.stored().length;
  }

  /** The row of the matrix for a big key's members of one kind. */
  public int rowOf(int bigKey, ChangeKind kind) {
    return bigKey * rowsPerKey() + kind.number();
  }

  public ChangeKind kindOf(int row) {
    return ChangeKind.ALL.get(row % rowsPerKey());
  }

  int rowsPerKey() {
    return changes == null ? 1 : ChangeKind.ALL.size();
  }

  int rows() {
    return big.size() * rowsPerKey();
  }

  int partitions() {
    return withFields() ? postings().end() : samplePartition(-1) + 1;
  }
}
