package org.evenmatch.service.follow;

import java.time.Duration;
import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.Upkeep;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.order.RenewBase;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Entities;
import org.evenmatch.service.catalogue.EditionFolds;
import org.evenmatch.service.catalogue.Publisher;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts the folds and the full jobs that a lane's chain of jobs needs. They run beside its rounds.
 */
final class ChainUpkeep {
  private static final Logger LOG = LoggerFactory.getLogger(ChainUpkeep.class);

  /** What has failed, or has given way to a user's rules, is tried again after this time. */
  private static final Duration PAUSE = Duration.ofMinutes(10);

  /** Finding out whether the layers of entities and editions are due takes their lists. */
  private static final int ROUNDS_APART = 8;

  private static final long MANY_CHANGES = 1_000;

  private final Follower.Services services;
  private final StateWatch watch;
  private final String dataset;
  private final long rules;
  private long renewedAt = System.nanoTime() - PAUSE.toNanos();
  private long foldFailedAt = renewedAt;
  private long layersFailedAt = renewedAt;
  private long rounds;

  ChainUpkeep(Follower.Services services, StateWatch watch, String dataset, long rules) {
    this.services = services;
    this.watch = watch;
    this.dataset = dataset;
    this.rules = rules;
  }

  /** The fold of entities and editions that the next round is to adopt, if one has committed. */
  Publisher.@Nullable Fold foldedLayers() {
    return watch
        .read(
            state ->
                OwnJobs.of(state, dataset, rules, OwnJobs.LAYERS).stream()
                    .filter(run -> run.info().result() != null)
                    .map(run -> new Publisher.Fold(run.info().id(), run.requestKey))
                    .findAny())
        .orElse(null);
  }

  /** Takes the job that has just been published. */
  void after(RunInfo job) {
    MatchResult result = Wire.decode(CommittedJobs.result(job), MatchResult.class);
    seeToJob(job, result.upkeep());
    Long changed = result.origin().changedRecords();
    if (rounds++ % ROUNDS_APART == 0 || changed == null || changed > MANY_CHANGES) {
      seeToLayers(job.id());
    }
  }

  private void seeToLayers(String job) {
    List<RunInfo> folds = own(OwnJobs.LAYERS);
    for (RunInfo fold : folds) {
      if (fold.state().ended() && fold.result() == null) {
        var _ = services.runs().drop(fold.id());
        layersFailedAt = System.nanoTime();
      }
    }
    if (folds.isEmpty() && Threads.passed(PAUSE, layersFailedAt)) {
      List<String> entities =
          watch.read(state -> state.runs().all()).stream()
              .filter(run -> job.equals(run.parent()) && run.kind().equals(Entities.KIND))
              .filter(run -> run.result() != null)
              .map(RunInfo::id)
              .toList();
      new EditionFolds(services.cluster(), services.files(), services.entities())
          .startIfDue(
              dataset, OwnJobs.key(dataset, rules, OwnJobs.LAYERS + " of " + job), entities);
    }
  }

  private List<RunInfo> own(String kind) {
    return watch.read(
        state -> OwnJobs.of(state, dataset, rules, kind).stream().map(Run::info).toList());
  }

  private void seeToJob(RunInfo job, Upkeep due) {
    String baseDue = due.baseDue();
    List<RunInfo> folds = own(OwnJobs.FOLD);
    for (RunInfo fold : folds) {
      if (fold.state().ended() && fold.result() == null) {
        var _ = services.runs().drop(fold.id());
        foldFailedAt = System.nanoTime();
        // A fold also checks the chain.
        baseDue = fold.error() == null ? baseDue : fold.id() + " failed: " + fold.error();
      }
    }
    if (baseDue != null && Threads.passed(PAUSE, renewedAt)) {
      LOG.info("a full job of {} is due: {}", dataset, baseDue);
      renewedAt = System.nanoTime();
      var _ = services.cluster().metadata().submit(new RenewBase(dataset, rules));
    }
    if (due.foldDue() && folds.isEmpty() && Threads.passed(PAUSE, foldFailedAt)) {
      String key = OwnJobs.key(dataset, rules, OwnJobs.FOLD + " of " + job.id());
      var _ = services.runs().start(key, OwnJobs.FOLD, dataset, List.of(job.id()), new byte[0]);
    }
  }
}
