package org.evenmatch.analysis;

import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.KeyFilter;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Where the keys stage writes. Its partitions are the buckets of small blocks, then one for kept
 * records, one for records with many keys, one for key hashes, and one for each row of the matrix.
 * A preview's samples follow.
 *
 * @param firstNewKey the blocks of earlier big keys are under way already, and get no entries
 * @param sampleRate 0 in a job. A preview's entries carry only their record's id, but one in so
 *     many small keys and some members of a few big ones are also written whole.
 * @param filter null except in a change round. Each entry then ends with its record's {@link
 *     ChangeKind}, and a big key has a row for each kind.
 */
public record KeyLayout(
    int parts,
    int buckets,
    BigKeys big,
    int firstNewKey,
    int sampleRate,
    EntryCode code,
    KeyFilter.@Nullable Stored filter) {

  public static final int SAMPLED_MEMBERS = 4096;
  static final int SAMPLED_KEYS = 16;

  public boolean withFields() {
    return sampleRate == 0;
  }

  /**
   * Whether entries have stubs, and the parts hold {@link KeptRecords} until they are asked for.
   */
  public boolean keysFirst() {
    return withFields() && (filter == null || !filter.ofFew()) && code.paysToSendKeysFirst();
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

  public int hashPartition() {
    return buckets + 2;
  }

  public int bigPartition(int row) {
    return buckets + 3 + row;
  }

  /** The bytes that end each entry, and tell its record's kind. */
  int markBytes() {
    return filter == null ? 0 : 1;
  }

  /** How many big keys the key hashes know by their numbers. */
  int numberedKeys() {
    return filter == null ? big.size() : filter.numbered().size();
  }

  /** The row of the matrix for a big key's members of one kind. */
  public int rowOf(int bigKey, ChangeKind kind) {
    return bigKey * rowsPerKey() + kind.number();
  }

  public ChangeKind kindOf(int row) {
    return ChangeKind.ALL.get(row % rowsPerKey());
  }

  int rowsPerKey() {
    return filter == null ? 1 : ChangeKind.ALL.size();
  }

  int rows() {
    return big.size() * rowsPerKey();
  }

  int partitions() {
    return withFields() ? bigPartition(rows()) : samplePartition(-1) + 1;
  }
}
