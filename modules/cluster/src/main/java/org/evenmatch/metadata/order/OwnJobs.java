package org.evenmatch.metadata.order;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.RunTable;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.DropRun;

/**
 * The runs that a data set's orders have started: jobs, and what helps them. No user's request key
 * looks like theirs.
 */
public final class OwnJobs {
  /** The kind of those that merge the large layers of entities and editions. */
  public static final String LAYERS = "layers";

  private OwnJobs() {}

  /** The kind of the runs that merge a job's large layers. */
  public static final String FOLD = "fold";

  /** The kind of the runs that fold a catalogue's publications into its archive. */
  public static final String ARCHIVE = "archive";

  /** Whether a run tidies a followed data set, beside its rounds. */
  public static boolean isUpkeep(ClusterState state, RunInfo run) {
    return Set.of(FOLD, LAYERS, ARCHIVE, Compaction.KIND).contains(run.kind())
        && state.orders().find(run.dataset()).isPresent();
  }

  public static String key(String dataset, long rules, String name) {
    return prefix(dataset) + rules + " " + name;
  }

  public static boolean isOwn(Run job) {
    return job.ofOrder();
  }

  /** Those of one {@code follow} that are not dropped, oldest first. */
  public static List<Run> of(ClusterState state, String dataset, long rules) {
    return starting(prefix(dataset) + rules + " ", state);
  }

  /** The same, of one kind. */
  public static List<Run> of(ClusterState state, String dataset, long rules, String kind) {
    return of(state, dataset, rules).stream().filter(run -> run.info.kind().equals(kind)).toList();
  }

  /** Ends a data set's order. The job of its last publication stays, for the next to build on. */
  public static boolean endOrder(ClusterState state, String dataset) {
    Optional<StandingOrder> ended = state.orders().end(dataset);
    if (ended.isEmpty()) {
      return false;
    }
    ended
        .map(order -> order.progress)
        .ifPresentOrElse(
            progress -> drop(state, dataset, job -> !job.info.id().equals(progress.job())),
            () -> drop(state, dataset, job -> !job.info.state().ended()));
    return true;
  }

  /** Ends the order of a data set that is dropped. */
  public static void endOrderAndJobs(ClusterState state, String dataset) {
    var _ = state.orders().end(dataset);
    drop(state, dataset, _ -> true);
  }

  /** Cancels and drops some of them. */
  static void drop(ClusterState state, String dataset, Predicate<Run> chosen) {
    for (Run job : starting(prefix(dataset), state).stream().filter(chosen).toList()) {
      if (!job.info.state().ended()) {
        var _ = new AbortRun(job.info.id(), null, RunFigures.NONE, 0).apply(state);
      }
      var _ = new DropRun(job.info.id()).apply(state);
    }
  }

  private static List<Run> starting(String prefix, ClusterState state) {
    RunTable runs = state.runs();
    return runs.all().stream()
        .map(info -> runs.get(info.id()))
        .filter(run -> run.requestKey.startsWith(prefix))
        .filter(run -> !runs.readers().isDropped(run.info.id()))
        .toList();
  }

  private static String prefix(String dataset) {
    return Run.orderPrefix(dataset);
  }
}
