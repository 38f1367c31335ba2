package org.evenmatch.service.catalogue;

import java.time.InstantSource;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.IdImport;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishingRules;
import org.evenmatch.catalogue.publish.EarlyComparison;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.order.BesideOrder;
import org.evenmatch.metadata.order.ListOrders;
import org.evenmatch.metadata.order.PublishRound;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Entities;
import org.evenmatch.service.load.Caller;
import org.evenmatch.store.FileStore;
import org.jspecify.annotations.Nullable;

/** Changes catalogues, through a {@link CatalogueLog}. */
public final class Publisher {
  /** A publication, with what it changed for each source. */
  public record Published(PublicationInfo info, SortedMap<String, ChangeCounts> sources) {}

  private final Cluster cluster;
  private final FileStore store;
  private final RunClient runs;
  private final Entities entities;
  private final CatalogueLog log;
  private final EditionPreparer preparer;
  private final Takeovers takeovers;
  private final Reverts reverts;
  private final InstantSource clock = InstantSource.system();

  public Publisher(
      Cluster cluster,
      FileStore store,
      RunClient runs,
      CommittedJobs committed,
      Entities entities) {
    this.cluster = cluster;
    this.store = store;
    this.runs = runs;
    this.entities = entities;
    log = new CatalogueLog(cluster, store);
    reverts = new Reverts(cluster, store, runs);
    preparer = new EditionPreparer(cluster, store, runs, committed, entities);
    takeovers = new Takeovers(store, runs);
  }

  /**
   * Makes a job's entities the next publication of its data set, unless they are the latest.
   *
   * @param seen the latest publication when the caller began, if the caller says
   * @param oldIds the name of the table that a first publication takes over
   */
  public Published publish(
      RunInfo run, double maxChurn, @Nullable Long seen, @Nullable String oldIds, Caller caller) {
    PublishingRules.checkMaxChurn(maxChurn);
    String id = run.id();
    // This throws if the key was refused before the job existed.
    var _ = log.earlier(publishing(withoutDataset(id), id, maxChurn, caller));
    Set<String> runKeys = new LinkedHashSet<>();
    Optional<Published> published =
        log.apply(
            publishing(run.dataset(), id, maxChurn, caller),
            catalogue -> {
              requireNotFollowed(run.dataset());
              // Unlike the result, the status is gone once a job that has readers is dropped.
              var _ = runs.status(id);
              return withJob(catalogue, id, maxChurn, seen, oldIds, runKeys);
            });
    runKeys.forEach(runs::discard);
    return published.orElseThrow();
  }

  /**
   * Tells what {@link #publish} would make of old ids. The edition is kept with the job, so that
   * publishing it then takes no more work.
   */
  public IdImport pair(RunInfo job, String oldIds) {
    requireNotFollowed(job.dataset());
    Catalogue now = log.read(job.dataset()).toChange(cluster);
    Catalogue next = withJob(now, job.id(), 100, null, oldIds, new HashSet<>()).catalogue();
    return Objects.requireNonNull(
        PublishedEntities.open(store, next.editions().getFirst()).imported());
  }

  private boolean isFollowed(String dataset) {
    return !cluster.metadata().query(new ListOrders(dataset, null)).orders().isEmpty();
  }

  private void requireNotFollowed(String dataset) {
    if (isFollowed(dataset)) {
      throw BesideOrder.followed(dataset);
    }
  }

  private StoredCatalogue.Next withJob(
      Catalogue catalogue,
      String job,
      double maxChurn,
      @Nullable Long seen,
      @Nullable String oldIds,
      Set<String> runKeys) {
    var options = new EditionPreparer.Options(maxChurn, seen, oldIds, true, null, null);
    return preparer.withJob(catalogue, job, options, runKeys).apply(catalogue);
  }

  /**
   * A job of a standing order.
   *
   * @param rules the id of the order's rules
   * @param oldIds see {@link #publish}
   * @param careful whether to look for lost files first, as after a round that has failed
   * @param guard throws if the catalogue with the new publication must not be
   */
  public record Round(
      String dataset,
      long rules,
      String job,
      @Nullable String oldIds,
      boolean careful,
      Takeovers.@Nullable Compared compared,
      @Nullable Fold fold,
      Consumer<Catalogue> guard) {}

  /** A committed run of {@link EditionFolds}, with its request key. */
  public record Fold(String run, String key) {}

  /**
   * Publishes a round that has its entities. It takes no request key, and overtakes no user's
   * change.
   */
  public void publish(Round round) {
    Set<String> runKeys = new LinkedHashSet<>();
    String fold = round.fold == null ? null : round.fold.run;
    if (round.fold != null) {
      runKeys.add(round.fold.key);
    }
    log.applyRound(
        round.dataset,
        catalogue -> {
          EarlyComparison compared =
              round.compared == null ? null : takeovers.current(catalogue, round.compared);
          var options =
              new EditionPreparer.Options(
                  100,
                  null,
                  round.oldIds,
                  round.careful,
                  compared,
                  new EditionPreparer.Folds(fold));
          return preparer
              .withJob(catalogue, round.job, options, runKeys)
              .andThen(
                  next -> {
                    round.guard.accept(next.catalogue());
                    return next;
                  });
        },
        (number, swap) ->
            new PublishRound(
                round.dataset, round.rules, round.job, number, swap, List.copyOf(runKeys)));
  }

  /**
   * Compares a job's entities with the latest publication, if that spares a later round the work.
   */
  public Takeovers.@Nullable Compared compare(String dataset, String job, String key) {
    return takeovers.compare(log.read(dataset).catalogue(), entities.directory(job), key);
  }

  /** The name under which changes to a catalogue and to its standing order are ordered. */
  public static String scope(String dataset) {
    return StoredCatalogue.scope(dataset);
  }

  /**
   * For a job that is {@code unknown}: the first answer under a caller's key, or else that refusal.
   */
  public Published publishedBefore(String job, double maxChurn, Caller caller, Failure unknown) {
    return StoredCatalogue.datasets(cluster.metadata()).stream()
        .flatMap(dataset -> log.earlier(publishing(dataset, job, maxChurn, caller)).stream())
        .findFirst()
        .orElseThrow(
            () -> {
              var _ = log.refuse(publishing(withoutDataset(job), job, maxChurn, caller), unknown);
              return unknown;
            });
  }

  /** Stands for the data set of a job that does not exist. It is no valid name. */
  private static String withoutDataset(String job) {
    return "of " + job;
  }

  /** Publishes again what came before the latest publication; see {@link Catalogue#revert}. */
  public Published revert(
      String dataset, @Nullable Long named, @Nullable Long seen, Caller caller) {
    String words = named == null ? "revert" : "revert " + named;
    Set<String> runKeys = new LinkedHashSet<>();
    Optional<Published> published =
        log.apply(
            new CatalogueLog.Change(dataset, caller, words, null, true),
            catalogue -> {
              Catalogue now = catalogue.visible();
              Catalogue next = now.revert(named, seen, clock.millis());
              // An earlier format has not stored which entities left a source's share.
              return now.editions().getFirst().isOfEarlierFormat(store)
                      && PublishedEntities.open(store, now.editions().get(1)).hasLastMembers()
                  ? reverts.to(now, now.publications().reversed().get(1).number(), caller, runKeys)
                  : preparer.withLastMembers(next, runKeys);
            });
    runKeys.forEach(runs::discard);
    return published.orElseThrow();
  }

  /** Publishes an earlier publication's state again. */
  public Published revertTo(String dataset, long number, Caller caller) {
    Set<String> runKeys = new LinkedHashSet<>();
    Optional<Published> published =
        log.apply(
            new CatalogueLog.Change(dataset, caller, "revert to " + number, null, true),
            catalogue -> reverts.to(catalogue.visible(), number, caller, runKeys));
    runKeys.forEach(runs::discard);
    return published.orElseThrow();
  }

  /** Forgets the publications before one. An order's churn guard keeps those that it needs. */
  public void trim(String dataset, long before, Caller caller) {
    log.apply(
        new CatalogueLog.Change(dataset, caller, "trim before " + before, null, false),
        catalogue ->
            new StoredCatalogue.Next(
                isFollowed(dataset)
                    ? catalogue.hideBefore(before, store)
                    : catalogue.visible().trimBefore(before, store)));
  }

  /** Forgets all publications and their lasting ids, and the overrides of a dropped data set. */
  public void drop(String dataset, Caller caller) {
    log.apply(
        new CatalogueLog.Change(dataset, caller, "drop the publications", null, false),
        catalogue -> new StoredCatalogue.Next(catalogue.drop()));
    Surveys.forget(cluster.metadata(), dataset);
  }

  private static CatalogueLog.Change publishing(
      String dataset, String job, double maxChurn, Caller caller) {
    String limit = maxChurn == Catalogue.MAX_CHURN ? "" : " with max_churn " + maxChurn;
    return new CatalogueLog.Change(dataset, caller, "publish " + job + limit, job, true);
  }
}
