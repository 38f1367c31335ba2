package org.evenmatch.membership;

import java.util.Set;
import org.evenmatch.rpc.Operation;

/** Asks the leader of a generation that has moved which of a node's seeds are on its side. */
public record SeedPoll(long generation, Set<String> seeds) {
  public static final Operation<SeedPoll, Result> OPERATION =
      new Operation<>("leader.seeds", SeedPoll.class, Result.class);

  /**
   * Those of the seeds that the leader answers for.
   *
   * @param shared most of the voters have these too
   * @param joined members have run at these since the move
   */
  public record Result(Set<String> shared, Set<String> joined) {
    static final Result NONE = new Result(Set.of(), Set.of());
  }
}
