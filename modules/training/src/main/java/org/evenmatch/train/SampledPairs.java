package org.evenmatch.train;

/** The pairs of a sample that share a key. */
interface SampledPairs {
  /** Takes a pair, the rule of its block, and its weight with and without trimming. */
  interface Sink {
    void accept(int left, int right, int rule, double weight, double untrimmed);
  }

  /** The share of the data set's pairs that they stand for. */
  double share();

  /** What training needs for them. */
  long heapBytes();

  void forEachPair(Sink pairs);
}
