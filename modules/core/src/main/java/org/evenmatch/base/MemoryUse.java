package org.evenmatch.base;

/**
 * What a reservation of a {@link MemoryBudget} is for.
 *
 * <p>The order is the order of waiting: work that holds a reservation may wait only for one of a
 * later use, on its own node or on another. The first six uses never wait.
 */
public enum MemoryUse {
  /** The part of a voter's metadata that has no room outside the budget. */
  METADATA,

  /** Partitions on the heap. Without room they go to scratch files. */
  PARTITIONS,
  /** Values that tasks share. Without room they are loaded again. */
  CACHE,
  /** Pieces of a file that wait for their readers. Without room, one piece is read at a time. */
  READ_AHEAD,
  /** Files of a small run that wait for its commit. Without room they are saved at once. */
  UNSAVED,
  /** What the leader holds for the runs that it drives, which wait within limits of their own. */
  RUN,
  /** A pass over a whole result: a Parquet row group, and the pairs that are fetched ahead. */
  EXPORT,
  /** A load, with the chunk that it is parsing. */
  LOAD,
  /** A {@code match} or a {@code find}, which so waits for no export and no load. */
  SEARCH,

  /** The {@link WorkingMemory} of a request that needs far more than its share. */
  OVERSIZE,
  /** A piece of a file while it is parsed and stored. */
  PIECE,
  /** The decoded pages of a Parquet reader. */
  PARQUET,
  /** A chunk on its way to the store, or a slice of a batch's index. */
  CHUNK,
  /** A running task. */
  TASK,
  /** A long request body, or a few records with their keys and pairs. */
  LOOK_UP
}
