package org.evenmatch.service.catalogue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Archive;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublicationHistory;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.history.ArchiveFlow;
import org.evenmatch.consensus.StateLimit;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.Leadership;
import org.evenmatch.membership.Retry;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.NamedReferences;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.StandingOrder;
import org.evenmatch.metadata.order.OwnJobs;
import org.evenmatch.metadata.reference.CatalogueNames;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.store.FileStore;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's duty to keep catalogues small: it folds their publications into their archives, and
 * lets go of what is too old.
 */
public final class Archiver {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = OwnJobs.ARCHIVE;

  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final Duration PAUSE = Duration.ofMillis(500);

  /**
   * A catalogue that does not change is looked at so often, or if it is followed ten times as
   * often.
   */
  private static final Duration IDLE = Duration.ofSeconds(30);

  /** After so many failures in a row, a fold does without the files that it may lack. */
  private static final int TRIES = 3;

  /** A fold comes early if it frees this share of the most batches that the cluster can keep. */
  private static final int EARLY_SHARE = 32;

  private record Request(Catalogue catalogue, boolean plain, ArchiveFlow.Limits limits) {}

  /** The work on one data set. */
  private static final class Watched {
    Thread thread = new Thread();
    long seen = -1;
    long expiredAt = System.nanoTime() - IDLE.toNanos();
    @Nullable Archive tidy;
    int failures;
  }

  private final FileStore store;
  private final RunClient runs;
  private final CatalogueLog log;

  private Archiver(Cluster cluster, FileStore store, RunClient runs) {
    this.store = store;
    this.runs = runs;
    log = new CatalogueLog(cluster, store);
  }

  public static void start(Cluster cluster, FileStore store, RunClient runs) {
    cluster.whileLeading("archives", new Archiver(cluster, store, runs)::lead);
  }

  public static Flow flow(RunInfo run, FlowFactory.Pinned pinned) {
    Request request = Wire.decode(run.input(), Request.class);
    return new ArchiveFlow(
        request.catalogue,
        (edition, sources) -> {
          String pin = StoredCatalogue.pin(run.dataset(), edition);
          return new Snapshot(
              pinned.snapshotOf(pin).batches().stream()
                  .filter(
                      batch ->
                          sources == null
                              || batch.source() == null
                              || sources.contains(batch.source()))
                  .toList());
        },
        request.plain,
        request.limits);
  }

  private void lead(Leadership term) {
    Map<String, Watched> watched = new HashMap<>();
    try {
      Retry.repeat(
          "archives",
          PAUSE,
          () -> term.read(state -> due(term, state, watched)).forEach(Runnable::run));
    } finally {
      watched.values().forEach(each -> each.thread.interrupt());
    }
  }

  private List<Runnable> due(Leadership term, ClusterState state, Map<String, Watched> watched) {
    NamedReferences named = state.files().named();
    List<Runnable> starts = new ArrayList<>();
    // Until then, no file of the log that a recovery has superseded may go.
    for (String name :
        state.recoveryMayBeUndone() ? List.<String>of() : named.names(CatalogueNames.PREFIX)) {
      String dataset = CatalogueNames.datasetOf(name);
      Watched own = watched.computeIfAbsent(dataset, _ -> new Watched());
      if (name.equals(CatalogueNames.head(dataset)) && !own.thread.isAlive()) {
        Double keepDays =
            state
                .orders()
                .find(dataset)
                .map(order -> order.rules)
                .map(StandingOrder.Rules::keepDays)
                .orElse(null);
        long guarded =
            state
                .orders()
                .find(dataset)
                .map(order -> order.progress == null ? 0 : order.progress.first())
                .orElse(Long.MAX_VALUE);
        boolean expires =
            Threads.passed(keepDays == null ? IDLE : IDLE.dividedBy(10), own.expiredAt);
        if (expires || named.changedAfter(name, own.seen)) {
          own.seen = named.position();
          own.expiredAt = expires ? System.nanoTime() : own.expiredAt;
          own.thread =
              Thread.ofVirtual()
                  .unstarted(() -> tidy(term, dataset, own, expires, keepDays, guarded));
          starts.add(own.thread::start);
        }
      }
    }
    return starts;
  }

  private void tidy(
      Leadership term,
      String dataset,
      Watched own,
      boolean expires,
      @Nullable Double keepDays,
      long guarded) {
    try {
      if (expires) {
        log.tidy(dataset, now -> new StoredCatalogue.Next(expire(now, keepDays, guarded)));
      }
      Catalogue catalogue = log.read(dataset).catalogue();
      ArchiveFlow.Limits limits = term.read(state -> limits(state, catalogue));
      if (isDue(catalogue, own, limits)) {
        fold(catalogue, own, limits);
      }
    } catch (Failure failure) {
      LOG.info("the publications of {} were not archived: {}", dataset, failure.getMessage());
    }
  }

  /** The churn guard looks back for a day, but no further than the publication {@code guarded}. */
  private Catalogue expire(Catalogue catalogue, @Nullable Double keepDays, long guarded) {
    if (!catalogue.hasPublications()) {
      return catalogue;
    }
    long now = System.currentTimeMillis();
    PublicationHistory history = catalogue.history(store);
    long dayAgo = history.numberAt(now - Catalogue.DAY_MILLIS);
    Catalogue kept = catalogue.keepingRecordsFrom(dayAgo);
    if (keepDays != null) {
      // The latest two stay, so that a revert has one to go back to.
      long oldest = history.numberAt(now - (long) (keepDays * Catalogue.DAY_MILLIS));
      List<PublicationInfo> recent = catalogue.publications();
      long first = Math.min(oldest, recent.get(Math.max(0, recent.size() - 2)).number());
      kept = kept.hideBefore(Math.max(first, kept.visible().oldest()), store);
    }
    return kept.freeBefore(Math.max(dayAgo, guarded));
  }

  /** Slow rounds span many loads, so a few publications may keep much of the leader's heap. */
  static ArchiveFlow.Limits limits(ClusterState state, Catalogue catalogue) {
    ArchiveFlow.Limits usual = ArchiveFlow.Limits.DEFAULT;
    DatasetTable table = state.datasets();
    List<Catalogue.Kept> editions = catalogue.editions();
    long many = StateLimit.mostBatches(state) / EARLY_SHARE;
    if (editions.size() <= usual.stay() || table.keptBatches() <= many) {
      return usual;
    }
    String dataset = catalogue.dataset();
    NavigableSet<Long> staying = pinned(table, dataset, editions.subList(0, usual.stay()));
    NavigableSet<Long> all = pinned(table, dataset, editions);
    long freed =
        table.batches(dataset).all().stream()
            .filter(it -> !it.current() && it.inAnySnapshot(all) && !it.inAnySnapshot(staying))
            .count();
    return freed > many
        ? new ArchiveFlow.Limits(
            usual.stay(), usual.stay(), usual.step(), usual.rewind(), usual.segment())
        : usual;
  }

  private static NavigableSet<Long> pinned(
      DatasetTable table, String dataset, List<Catalogue.Kept> editions) {
    return editions.stream()
        .flatMap(edition -> table.pinOf(StoredCatalogue.pin(dataset, edition)).stream())
        .map(DatasetTable.Pin::sequence)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean isDue(Catalogue catalogue, Watched own, ArchiveFlow.Limits limits) {
    if (catalogue.publications().size() <= limits.recent()
        && catalogue.archive().equals(own.tidy)) {
      return false;
    }
    // Finding the last members of an edition before format 7 takes all its recent publications.
    boolean due =
        ArchiveFlow.isDue(catalogue, limits, store)
            && PublishedEntities.open(store, catalogue.editions().getFirst()).hasLastMembers();
    own.tidy = due ? null : catalogue.archive();
    return due;
  }

  private void fold(Catalogue catalogue, Watched own, ArchiveFlow.Limits limits) {
    String key = KIND + " " + UUID.randomUUID();
    try {
      // Only a trim or a drop frees what it reads, and then the fold would not fit anyway.
      RunInfo run =
          runs.runOnReferences(
              key,
              KIND,
              catalogue.dataset(),
              StoredCatalogue.references(catalogue).subList(0, 1),
              Wire.compress(new Request(catalogue, own.failures >= TRIES, limits)));
      own.failures = run.result() == null ? own.failures + 1 : 0;
      Archive.Fold fold = Wire.decode(CommittedJobs.result(run), Archive.Fold.class);
      Map<FileRef, List<FileRef>> files = fold.files(store);
      log.tidy(
          catalogue.dataset(),
          now -> new StoredCatalogue.Next(now.folded(fold).orElse(now), files));
    } finally {
      runs.discard(key);
    }
  }
}
