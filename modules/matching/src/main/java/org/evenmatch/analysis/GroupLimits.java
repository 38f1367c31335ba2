package org.evenmatch.analysis;

/**
 * What a task that groups entries into blocks holds at once.
 *
 * @param groupBytes the entries of many blocks, beyond which grouping gets slower
 * @param blockBytes one block, as entries and as text. A larger one must be split, which costs the
 *     job a second round unless the sample has listed its key. So only memory limits it.
 */
public record GroupLimits(long groupBytes, long blockBytes) {
  private static final long MOST_GROUP_BYTES = 24 << 20;
  private static final long LEAST_BLOCK_BYTES = 4 << 20;
  private static final long MOST_BLOCK_BYTES = 256 << 20;

  public static GroupLimits of(long taskMemory) {
    long room = taskMemory / 3;
    return new GroupLimits(
        Math.min(room, MOST_GROUP_BYTES), Math.clamp(room, LEAST_BLOCK_BYTES, MOST_BLOCK_BYTES));
  }
}
