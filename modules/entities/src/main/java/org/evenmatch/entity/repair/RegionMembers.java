package org.evenmatch.entity.repair;

import java.util.List;
import java.util.function.ToIntFunction;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.score.Scorer;
import org.evenmatch.table.ByteSlice;

/**
 * The live members of a region.
 *
 * @param ids in rising order
 * @param sources all that the snapshot has, if the job minds any
 */
record RegionMembers(List<ByteSlice> ids, LinkedSources sources) {
  /** A joiner of these members, which has yet to get their decisions. */
  RegionJoiner joiner(
      EntityJob job,
      Scorer scorer,
      PreparedChunk records,
      ToIntFunction<ByteSlice> rowOf,
      PossibleMatches possible,
      int[] origins,
      Budget budget) {
    int[] linked = new int[ids.size()];
    int[] single = new int[ids.size()];
    for (int member = 0; member < ids.size(); member++) {
      int source = sources.count() == 0 ? -1 : sources.numberOf(ids.get(member).toString());
      linked[member] = job.spec().acrossSources() ? source : -1;
      single[member] = job.rules().onePerSource() ? source + 1 : RecordView.NO_SOURCE;
    }
    int[] rows = ids.stream().mapToInt(rowOf).toArray();
    RegionPairs pairs = new RegionPairs(scorer, records, rows, linked, possible, budget);
    return new RegionJoiner(job, pairs, single, origins, budget);
  }
}
