package org.evenmatch.membership;

import java.util.function.Function;
import org.evenmatch.metadata.ClusterState;

/** A voter's own copy of the replicated state. */
public interface StateReader {
  /** Reads it under its lock. It may be stale, even on a node that believes that it leads. */
  <R> R read(Function<ClusterState, R> reader);
}
