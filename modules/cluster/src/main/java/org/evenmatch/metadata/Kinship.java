package org.evenmatch.metadata;

import java.util.Comparator;
import java.util.Optional;

/**
 * Says which runs can build on each other.
 *
 * @param family equal for runs that can
 * @param variant equal for runs of a family that give the same result for the same snapshot
 * @param builds false if this run must build on none, although later ones may build on it
 */
public record Kinship(String family, String variant, boolean builds) {
  /** The family's committed run with the latest snapshot, if possible of the same variant. */
  public Optional<String> choose(ClusterState state) {
    RunTable runs = state.runs();
    Comparator<Run> fitness =
        Comparator.<Run>comparingLong(run -> state.datasets().requirePin(run.info.id()).sequence())
            .thenComparing(run -> run.kinship != null && run.kinship.variant.equals(variant));
    return runs.all().stream()
        .filter(info -> builds && info.state() == RunInfo.State.COMMITTED)
        .filter(info -> !runs.readers().isDropped(info.id()))
        .map(info -> runs.get(info.id()))
        .filter(run -> run.kinship != null && run.kinship.family.equals(family))
        .reduce((older, newer) -> fitness.compare(older, newer) > 0 ? older : newer)
        .map(run -> run.info.id());
  }
}
