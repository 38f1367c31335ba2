package org.evenmatch.metadata;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.dataset.compact.CompactionPlanner.Candidate;
import org.evenmatch.dataset.compact.CompactionPlanner.State;

/**
 * What the replicated state says about compaction. Compactions are runs with numbers of their own,
 * and there is one at a time.
 */
public final class Compactions {
  /** The kind of run whose records are read only under a reader's hold or by a child run. */
  public static final String JOB = "job";

  /** While this stays equal, so does what there is to compact. */
  public record Version(
      long sequence, long finished, List<Long> kept, Set<Long> inUse, Set<Long> parents) {}

  private Compactions() {}

  /** The compaction that has started and has not been finished, in any state. */
  public static Optional<RunInfo> open(ClusterState state) {
    return state.runs().find(Compaction.KIND + "-" + started(state)).map(Run::info);
  }

  public static long started(ClusterState state) {
    return state.files().latestRun(Compaction.KIND);
  }

  /** The number of the last one that is over. A forced start skips some. */
  public static long finished(ClusterState state) {
    return Math.max(started(state), state.runs().skipped()) - (open(state).isPresent() ? 1 : 0);
  }

  /** The data sets that have stored batches, even if only jobs keep them. */
  public static List<String> datasets(ClusterState state) {
    return List.copyOf(state.datasets().stored());
  }

  public static Version version(ClusterState state) {
    List<Long> kept = new ArrayList<>();
    Set<Long> inUse = new HashSet<>();
    Set<Long> parents = new HashSet<>();
    for (String dataset : datasets(state)) {
      kept.add((long) state.datasets().batches(dataset).all().size());
      inUse.addAll(snapshotsInUse(state, dataset));
      parents.addAll(parents(state, dataset));
    }
    return new Version(state.datasets().sequence(), finished(state), kept, inUse, parents);
  }

  public static List<Candidate> candidates(ClusterState state, String dataset) {
    BatchList batches = state.datasets().batches(dataset);
    NavigableSet<Long> parents = parents(state, dataset);
    NavigableSet<Long> inUse = snapshotsInUse(state, dataset);
    return batches.all().stream()
        .map(
            entry ->
                new Candidate(
                    entry.upload(),
                    entry.number(),
                    entry.batch(),
                    batches.isSubjectToUndo(entry) || entry.holdsRecords()
                        ? State.UNDOABLE
                        : entry.current() ? State.FINAL : State.PAST,
                    entry.current(),
                    entry.inAnySnapshot(inUse),
                    Objects.requireNonNullElse(parents.lower(entry.changes().last()), 0L)))
        .toList();
  }

  /** The snapshots that the next job may build on: those of running jobs, and of the last one. */
  private static NavigableSet<Long> parents(ClusterState state, String dataset) {
    List<RunInfo> jobs =
        state.runs().all().stream()
            .filter(run -> run.kind().equals(JOB) && run.dataset().equals(dataset))
            .toList();
    Set<String> ids = new HashSet<>();
    jobs.stream().filter(job -> !job.state().ended()).forEach(job -> ids.add(job.id()));
    jobs.reversed().stream()
        .filter(job -> job.state() == RunInfo.State.COMMITTED)
        .max(Comparator.comparingLong(RunInfo::endedAt))
        .ifPresent(job -> ids.add(job.id()));
    return state.datasets().pinned(dataset, ids::contains);
  }

  /** The snapshots whose files someone may be reading: all but those of jobs at rest. */
  public static NavigableSet<Long> snapshotsInUse(ClusterState state, String dataset) {
    RunTable runs = state.runs();
    Set<String> running = new HashSet<>(runs.inputsInUse());
    runs.unfinished().forEach(id -> running.add(runs.get(id).info().pin()));
    return state
        .datasets()
        .pinned(
            dataset,
            pin ->
                running.contains(pin)
                    || runs.readers().isHeld(pin)
                    || runs.find(pin).filter(run -> run.info().kind().equals(JOB)).isEmpty());
  }
}
