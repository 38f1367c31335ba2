package org.evenmatch.catalogue.search;

import java.util.BitSet;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.record.RecordChunk;

/** Finds the published records that share a key with some new ones. */
interface PartnerSource {
  /** Hears of each pair that reaches the lowest score at least once, in either way. */
  interface Listener {
    /** Live records that are yet to be scored. Some may share no key. */
    void records(RecordChunk published);

    /** A pair that was scored elsewhere, whatever its sources. */
    void match(int record, String id, double score);
  }

  /** Gives all partners of the {@code watched} records with their fields. */
  void find(
      NewRecordScorer asked,
      BitSet watched,
      double minScore,
      WorkingMemory memory,
      Listener listener);
}
