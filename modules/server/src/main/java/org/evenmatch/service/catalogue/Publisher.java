package org.evenmatch.service.catalogue;

import java.time.InstantSource;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.PreparedEdition;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishedJob;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileRef;
import org.evenmatch.match.StoredResult;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.batch.PinPosition;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Entities;
import org.evenmatch.service.load.Caller;
import org.evenmatch.store.FileStore;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** Changes catalogues, through a {@link CatalogueLog}. */
public final class Publisher {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "publish";

  /** A publication, with what it changed for each source. */
  public record Published(PublicationInfo info, SortedMap<String, ChangeCounts> sources) {}

  /** The last three are null before format 7; see {@link PublishFlow.Previous}. */
  record Request(
      FileRef entities,
      Catalogue.@Nullable Kept previous,
      @Nullable Boolean lostIndex,
      @Nullable Boolean lostRecords,
      @Nullable List<PublicationInfo> history) {}

  private final Cluster cluster;
  private final FileStore store;
  private final RunClient runs;
  private final CommittedJobs committed;
  private final Entities entities;
  private final CatalogueLog log;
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
    this.committed = committed;
    this.entities = entities;
    log = new CatalogueLog(cluster, store);
  }

  /**
   * The flow of a run of this {@link #KIND}. The run's number is the issue of its ids: the cluster
   * never gives one out twice, and the run starts after the publication that it follows.
   */
  public static Flow flow(
      Metadata metadata, CommittedJobs committed, RunInfo run, Snapshot snapshot) {
    Request request = Wire.decode(run.input(), Request.class);
    Catalogue.Kept previous = request.previous();
    StoredResult job = committed.open(run.pin()).stored();
    return new PublishFlow(
        Long.parseLong(run.id().substring(KIND.length() + 1)),
        job.yaml(),
        snapshot,
        request.entities(),
        PublishedKeys.of(job),
        previous == null
            ? null
            : new PublishFlow.Previous(
                previous,
                metadata.query(new PinnedSnapshot(StoredCatalogue.pin(run.dataset(), previous))),
                !Boolean.TRUE.equals(request.lostRecords()),
                !Boolean.TRUE.equals(request.lostIndex()),
                request.history()));
  }

  /**
   * Makes a job's entities the next publication of its data set, unless they are the latest.
   *
   * @param seen the latest publication when the caller began, if the caller says
   */
  public Published publish(RunInfo run, double maxChurn, @Nullable Long seen, Caller caller) {
    Catalogue.checkMaxChurn(maxChurn);
    String id = run.id();
    // This throws if the key was refused before the job existed.
    var _ = log.earlier(publishing(withoutDataset(id), id, maxChurn, caller));
    Set<String> runKeys = new LinkedHashSet<>();
    Optional<Published> published =
        log.apply(
            publishing(run.dataset(), id, maxChurn, caller),
            catalogue -> {
              // Unlike the result, the status is gone once a job that has readers is dropped.
              var _ = runs.status(id);
              StoredResult result = committed.open(id).stored();
              PinPosition.Answer pin = cluster.metadata().query(new PinPosition(id));
              PublishedJob job =
                  new PublishedJob(id, pin.position(), pin.lastChange(), PublishedKeys.of(result));
              if (catalogue.hasPublished(job, kept -> sameRules(run, result, kept))) {
                return new StoredCatalogue.Next(catalogue);
              }
              if (seen != null) {
                catalogue.requireNoneTakenBackSince(seen);
              }
              PreparedEdition next = prepare(id, catalogue, runKeys);
              return new StoredCatalogue.Next(
                  catalogue.publish(job, next, maxChurn, clock.millis(), store),
                  filesOf(next, job));
            });
    runKeys.forEach(runs::discard);
    return published.orElseThrow();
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
    return log.apply(
            new CatalogueLog.Change(dataset, caller, words, null, true),
            catalogue -> new StoredCatalogue.Next(catalogue.revert(named, seen, clock.millis())))
        .orElseThrow();
  }

  /** Forgets the publications before one. */
  public void trim(String dataset, long before, Caller caller) {
    log.apply(
        new CatalogueLog.Change(dataset, caller, "trim before " + before, null, false),
        catalogue -> new StoredCatalogue.Next(catalogue.trimBefore(before)));
  }

  /** Forgets all publications and their lasting ids, and the overrides of a dropped data set. */
  public void drop(String dataset, Caller caller) {
    log.apply(
        new CatalogueLog.Change(dataset, caller, "drop the publications", null, false),
        catalogue -> new StoredCatalogue.Next(catalogue.drop()));
  }

  private static CatalogueLog.Change publishing(
      String dataset, String job, double maxChurn, Caller caller) {
    String limit = maxChurn == Catalogue.MAX_CHURN ? "" : " with max_churn " + maxChurn;
    return new CatalogueLog.Change(dataset, caller, "publish " + job + limit, job, true);
  }

  private boolean sameRules(RunInfo run, StoredResult result, Catalogue.Kept edition) {
    String dataset = run.dataset();
    Metadata metadata = cluster.metadata();
    return result.yaml().equals(PublishedEntities.open(store, edition).jobFile())
        && Arrays.equals(
            metadata.query(new ListOverrides(dataset, run.id(), null)),
            metadata.query(
                new ListOverrides(dataset, StoredCatalogue.pin(dataset, edition), null)));
  }

  /** An edition also keeps its job's analysis, which numbers the big keys, and common values. */
  private Map<FileRef, List<FileRef>> filesOf(PreparedEdition next, PublishedJob job) {
    Map<FileRef, List<FileRef>> files = new LinkedHashMap<>(next.files(store));
    PublishedKeys keys = job.keys();
    if (keys != null) {
      files.merge(
          next.edition(),
          keys.files(),
          (own, more) -> Stream.concat(own.stream(), more.stream()).toList());
    }
    return files;
  }

  /** Adds the key of the run to {@code runKeys}. */
  private PreparedEdition prepare(String job, Catalogue catalogue, Set<String> runKeys) {
    Catalogue.Kept previous = catalogue.hasPublications() ? catalogue.editions().getFirst() : null;
    // The run would keep most of the index unread, and so not notice a loss.
    boolean lostIndex =
        previous != null
            && store.check(PublishedEntities.open(store, previous).index()).anyUnreadable();
    FileRef directory = entities.directory(job, this::anyDestroyed);
    List<PublicationInfo> history =
        previous == null || PublishedEntities.open(store, previous).hasLastMembers()
            ? null
            : catalogue.publications().reversed().stream()
                .takeWhile(this::hasChanges)
                .toList()
                .reversed();
    // Retries and rivals share a run, and so does a second try with a higher limit.
    // A restored run is not shared, as a lost publication may have issued its ids.
    String key =
        "%s %s with %s in %s after %s%s"
            .formatted(
                KIND,
                job,
                directory.name(),
                cluster.id(),
                previous == null ? "none " + catalogue.lastNumber() : catalogue.latest().number(),
                lostIndex ? " without its index" : "");
    runKeys.add(key);
    Request request = new Request(directory, previous, lostIndex, false, history);
    RunInfo run = runs.runChild(key, KIND, job, Wire.encode(request));
    // Doing without the records changes the counts, so nothing but a proven loss may lead there.
    if (run.error() != null
        && previous != null
        && anyDestroyed(comparedFiles(StoredCatalogue.pin(catalogue.dataset(), previous), job))) {
      String without = key + " without its records";
      runKeys.add(without);
      run =
          runs.runChild(
              without,
              KIND,
              job,
              Wire.encode(new Request(directory, previous, true, true, history)));
    }
    return Wire.decode(CommittedJobs.result(run), PreparedEdition.class);
  }

  private boolean hasChanges(PublicationInfo publication) {
    return !anyDestroyed(List.of(publication.changes()))
        && !anyDestroyed(PublishedChanges.Step.of(store, publication).rows().files());
  }

  /** The files of a pinned snapshot that comparing it with another may read. */
  private List<FileRef> comparedFiles(String pin, String other) {
    Metadata metadata = cluster.metadata();
    return SnapshotDiff.mayDiffer(
            metadata.query(new PinnedSnapshot(other)), metadata.query(new PinnedSnapshot(pin)))
        .batches()
        .stream()
        .flatMap(batch -> batch.files().stream())
        .distinct()
        .toList();
  }

  private boolean anyDestroyed(List<FileRef> files) {
    return store.check(files).anyDestroyed();
  }
}
