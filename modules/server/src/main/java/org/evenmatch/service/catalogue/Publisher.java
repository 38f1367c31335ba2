package org.evenmatch.service.catalogue;

import java.time.InstantSource;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PreparedEdition;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedJob;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileRef;
import org.evenmatch.match.StoredResult;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.PinPosition;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.reference.SwapOnce;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Entities;
import org.evenmatch.service.load.Caller;
import org.evenmatch.store.FileStore;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Changes catalogues. Each change is worked out from the catalogue as it was read, and applied by
 * one log entry that fails if the catalogue has changed since. So history never forks.
 */
public final class Publisher {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "publish";

  /** A publication with its data set. */
  public record Published(String dataset, PublicationInfo info) {}

  record Request(FileRef entities, Catalogue.@Nullable Kept previous) {}

  /** The latest publication after a change, if there is one. */
  private record Outcome(@Nullable PublicationInfo latest) {}

  private final Cluster cluster;
  private final FileStore store;
  private final RunClient runs;
  private final CommittedJobs committed;
  private final Entities entities;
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
                metadata.query(new PinnedSnapshot(StoredCatalogue.pin(run.dataset(), previous)))));
  }

  /** Makes a job's entities the next publication of its data set, unless they are the latest. */
  public PublicationInfo publish(String jobId, double maxChurn, Caller caller) {
    Catalogue.checkMaxChurn(maxChurn);
    StoredResult result = committed.open(jobId).stored();
    String dataset = result.spec().dataset();
    PinPosition.Answer pin = cluster.metadata().query(new PinPosition(jobId));
    PublishedJob job =
        new PublishedJob(jobId, pin.position(), pin.lastChange(), PublishedKeys.of(result));
    Set<String> runKeys = new LinkedHashSet<>();
    PublicationInfo published =
        change(
            dataset,
            caller,
            publishing(jobId),
            catalogue -> {
              if (catalogue.hasPublished(job)) {
                return new StoredCatalogue.Next(catalogue);
              }
              // Retries and rivals share a run, and so does a second try with a higher limit.
              // A restored run is not shared, as a lost publication may have issued its ids.
              String key =
                  KIND
                      + " "
                      + jobId
                      + " in "
                      + cluster.id()
                      + " after "
                      + (catalogue.hasPublications()
                          ? catalogue.latest().number()
                          : "none " + catalogue.lastNumber());
              runKeys.add(key);
              PreparedEdition next = prepare(key, jobId, catalogue);
              return new StoredCatalogue.Next(
                  catalogue.publish(job, next, maxChurn, clock.millis(), store),
                  filesOf(next, job));
            });
    runKeys.forEach(runs::discard);
    return Objects.requireNonNull(published);
  }

  /** What a caller's key has published, for a job that no longer tells its data set. */
  public Optional<Published> publishedBefore(String jobId, Caller caller) {
    for (String dataset : StoredCatalogue.datasets(cluster.metadata())) {
      SwapOnce.Receipt receipt = receipt(dataset, caller);
      if (receipt != null && receipt.request().equals(publishing(jobId))) {
        PublicationInfo info = Wire.decode(receipt.value(), Outcome.class).latest();
        return Optional.of(new Published(dataset, Objects.requireNonNull(info)));
      }
    }
    return Optional.empty();
  }

  /** Publishes again what came before the latest publication. */
  public PublicationInfo revert(String dataset, Caller caller) {
    return Objects.requireNonNull(
        change(
            dataset,
            caller,
            "revert",
            catalogue -> new StoredCatalogue.Next(catalogue.revert(clock.millis()))));
  }

  /** Forgets the publications before one. */
  public void trim(String dataset, long before, Caller caller) {
    change(
        dataset,
        caller,
        "trim before " + before,
        catalogue -> new StoredCatalogue.Next(catalogue.trimBefore(before)));
  }

  /** Forgets all publications, and their lasting ids. */
  public void drop(String dataset, Caller caller) {
    change(
        dataset,
        caller,
        "drop the publications",
        catalogue -> new StoredCatalogue.Next(catalogue.drop()));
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

  private PreparedEdition prepare(String key, String job, Catalogue catalogue) {
    Request request =
        new Request(
            entities.directory(job),
            catalogue.hasPublications() ? catalogue.editions().getFirst() : null);
    RunInfo run = runs.runChild(key, KIND, job, Wire.encode(request));
    return Wire.decode(CommittedJobs.result(run), PreparedEdition.class);
  }

  private @Nullable PublicationInfo change(
      String dataset,
      Caller caller,
      String request,
      Function<Catalogue, StoredCatalogue.Next> step) {
    while (true) {
      StoredCatalogue stored = read(dataset);
      // Asked second, so that a refusal never rests on this request's own earlier attempt.
      SwapOnce.Receipt receipt = receipt(dataset, caller);
      try {
        receipt =
            receipt != null
                ? receipt
                : apply(
                    stored, step.apply(stored.toChange(cluster, clock.millis())), caller, request);
      } catch (Failure failure) {
        // A rival's change may have taken away what this one was reading.
        if (read(dataset).catalogue().equals(stored.catalogue())) {
          throw failure;
        }
      }
      if (receipt != null) {
        if (!receipt.request().equals(request)) {
          throw Failure.badInput("this Idempotency-Key was used to " + receipt.request());
        }
        return Wire.decode(receipt.value(), Outcome.class).latest();
      }
    }
  }

  private static String publishing(String jobId) {
    return "publish " + jobId;
  }

  private SwapOnce.@Nullable Receipt receipt(String dataset, Caller caller) {
    return cluster
        .metadata()
        .query(new SwapOnce.Find(StoredCatalogue.scope(dataset), caller.key()))
        .receipt();
  }

  private StoredCatalogue read(String dataset) {
    return StoredCatalogue.of(dataset, cluster.metadata().query(StoredCatalogue.query(dataset)));
  }

  /** Null if the catalogue has changed since it was read. */
  private SwapOnce.@Nullable Receipt apply(
      StoredCatalogue stored, StoredCatalogue.Next next, Caller caller, String request) {
    Catalogue after = next.catalogue();
    SwapOnce.Receipt receipt =
        new SwapOnce.Receipt(
            request, Wire.encode(new Outcome(after.hasPublications() ? after.latest() : null)));
    // Even a change without effect is logged, so that its key and its place in the order hold.
    SwapReferences swap = stored.swapFor(next, cluster.id());
    store.confirmCopies(swap);
    String scope = StoredCatalogue.scope(after.dataset());
    return caller
        .submit(cluster.metadata(), scope, null, new SwapOnce(scope, caller.key(), swap, receipt))
        .receipt();
  }
}
