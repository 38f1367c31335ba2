package org.evenmatch.service.catalogue;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueFile;
import org.evenmatch.catalogue.JobRules;
import org.evenmatch.catalogue.PreparedEdition;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishedJob;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.catalogue.PublishingRules;
import org.evenmatch.catalogue.index.SearchIndex;
import org.evenmatch.catalogue.publish.EarlyComparison;
import org.evenmatch.catalogue.publish.OldIds;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.MatchResult;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.batch.PinPosition;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.batch.RenamingsSince;
import org.evenmatch.metadata.reference.KeepOldIds;
import org.evenmatch.result.ResultHead;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.Entities;
import org.evenmatch.service.FoldOutcome;
import org.evenmatch.service.catalogue.legacy.OlderEditions;
import org.evenmatch.service.load.OldIdUploads;
import org.evenmatch.store.FileStore;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** Has a job's edition prepared, which can then follow a catalogue's latest publication. */
public final class EditionPreparer {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "publish";

  /**
   * The flags are null before format 7, and the renamings before format 8; see {@link
   * PublishFlow.Previous}.
   */
  @JsonIgnoreProperties("history") // Format 7 stored it.
  record Request(
      FileRef entities,
      Catalogue.@Nullable Kept previous,
      @Nullable Boolean lostIndex,
      @Nullable Boolean lostRecords,
      @Nullable List<Renaming> renamings,
      @Nullable EarlyComparison compared,
      @Nullable Folds folds,
      @Nullable OldIds oldIds) {}

  /** Says that large layers are merged beside the publications, and names any fold to adopt. */
  record Folds(@Nullable String run) {}

  /**
   * How to go about it.
   *
   * @param seen see {@link PublishingRules#needsPublishing}
   * @param careful whether the holders first read through all that the edition would inherit, so
   *     that it can do without what is lost
   */
  record Options(
      double maxChurn,
      @Nullable Long seen,
      @Nullable String oldIds,
      boolean careful,
      @Nullable EarlyComparison compared,
      @Nullable Folds folds) {}

  private final Cluster cluster;
  private final FileStore store;
  private final RunClient runs;
  private final CommittedJobs committed;
  private final Entities entities;
  private final OlderEditions older;

  EditionPreparer(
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
    older = new OlderEditions(store, runs);
  }

  /**
   * The flow of a run of this {@link #KIND}. The run's number is the issue of its ids: the cluster
   * never gives one out twice, and the run starts after the publication that it follows.
   */
  public static Flow flow(FileSource files, RunInfo run, FlowFactory.Pinned pinned) {
    Request request = Wire.decode(run.input(), Request.class);
    Catalogue.Kept previous = request.previous();
    byte[] jobFile = pinned.read(run.pin(), Run::info).input();
    FoldOutcome folded =
        request.folds == null || request.folds.run == null
            ? null
            : FoldOutcome.of(pinned.read(request.folds.run, Run::info));
    FoldedLayers idle = request.folds == null ? FoldedLayers.NEVER : FoldedLayers.NOT_YET;
    return new PublishFlow(
        Long.parseLong(run.id().substring(KIND.length() + 1)),
        new String(jobFile, StandardCharsets.UTF_8),
        pinned.get(),
        request.entities(),
        previous == null
            ? null
            : new PublishFlow.Previous(
                previous,
                previous.snapshot(
                    files, pinned.snapshotOf(StoredCatalogue.pin(run.dataset(), previous))),
                !Boolean.TRUE.equals(request.lostRecords()),
                !Boolean.TRUE.equals(request.lostIndex()),
                Objects.requireNonNullElse(request.renamings(), List.of()),
                previous.earlier() != null
                    ? null
                    : pinned.changesSince(StoredCatalogue.pin(run.dataset(), previous)),
                request.compared()),
        folded == null ? idle : folded.layers(files),
        folded == null ? null : folded.index(),
        request.oldIds());
  }

  /** Prepares a publication, and gives the way to add it. */
  Function<Catalogue, StoredCatalogue.Next> withJob(
      Catalogue catalogue, String id, Options options, Set<String> runKeys) {
    String dataset = catalogue.dataset();
    if (options.oldIds != null && catalogue.hasPublications()) {
      throw KeepOldIds.tooLate(dataset);
    }
    RunInfo run = runs.info(id);
    String jobFile = new String(run.input(), StandardCharsets.UTF_8);
    PinPosition.Answer pin = cluster.metadata().query(new PinPosition(id));
    PublishedJob job = new PublishedJob(id, pin.position(), pin.lastChange(), keysOf(run, jobFile));
    if (!new PublishingRules(catalogue)
        .needsPublishing(
            job, () -> rules(jobFile, dataset, id), kept -> rulesOf(dataset, kept), options.seen)) {
      return now -> withLastMembers(now, runKeys);
    }
    StoredCatalogue.Next before = withLastMembers(catalogue, runKeys);
    PreparedEdition next = prepare(id, before.catalogue(), options, runKeys);
    Map<FileRef, List<FileRef>> files = filesOf(next, job, options.careful);
    files.putAll(before.newFiles());
    return now -> {
      Catalogue base = now;
      for (FileRef layer : before.newFiles().keySet()) {
        base = base.withLayer(layer);
      }
      return new StoredCatalogue.Next(
          base.publish(job, next, options.maxChurn, System.currentTimeMillis(), store), files);
    };
  }

  /** A job of this format need not be opened, which would take all its layers. */
  private @Nullable PublishedKeys keysOf(RunInfo job, String jobFile) {
    MatchResult result = Wire.decode(CommittedJobs.result(job), MatchResult.class);
    if (result.inputs() == null) {
      return PublishedKeys.of(committed.open(job.id()).stored());
    }
    JobSpec spec = JobFile.parse(jobFile);
    return PublishedKeys.of(
        result, spec, ResultHead.read(store, result.manifest(), spec).open().revisions());
  }

  private JobRules rulesOf(String dataset, Catalogue.Kept edition) {
    return rules(
        PublishedEntities.open(store, edition).jobFile(),
        dataset,
        StoredCatalogue.pin(dataset, edition));
  }

  private JobRules rules(String jobFile, String dataset, String pin) {
    return new JobRules(
        jobFile, List.of(cluster.metadata().query(new ListOverrides(dataset, pin, null))));
  }

  /** An edition also keeps its job's tables, big blocks and common values, unless they are lost. */
  private Map<FileRef, List<FileRef>> filesOf(
      PreparedEdition next, PublishedJob job, boolean careful) {
    Map<FileRef, List<FileRef>> files = new LinkedHashMap<>(next.files(store));
    PublishedKeys keys = job.keys();
    if (keys != null) {
      files.merge(
          next.edition(),
          careful ? store.withoutLost(keys.files(store)) : FileRefs.in(keys),
          (own, more) -> Stream.concat(own.stream(), more.stream()).toList());
    }
    return files;
  }

  /** Adds the key of the run to {@code runKeys}. */
  private PreparedEdition prepare(
      String job, Catalogue catalogue, Options options, Set<String> runKeys) {
    Catalogue.Kept previous =
        catalogue.hasPublications() ? latestEdition(catalogue, options.careful) : null;
    if (previous != null && options.careful) {
      // Nothing can make the lasting ids again.
      store.requireReadable(
          store.locate(FileRefs.in(PublishedEntities.open(store, previous).tables())), store);
    }
    OldIds oldIds =
        options.oldIds == null
            ? null
            : OldIdUploads.find(cluster.metadata(), catalogue.dataset(), options.oldIds);
    // The run would keep most of the index unread, and so not notice a loss.
    boolean lostIndex = previous != null && options.careful && hasLostIndex(previous);
    FileRef directory =
        options.careful ? entities.directory(job, this::anyDestroyed) : entities.directory(job);
    List<Renaming> renamings =
        previous == null
            ? List.of()
            : renamingsSince(StoredCatalogue.pin(catalogue.dataset(), previous), job);
    // Retries and rivals share a run, and so does a second try with a higher limit.
    // A restored run is not shared, as a lost publication may have issued its ids.
    String key =
        "%s %s with %s in %s after %s%s%s%s"
            .formatted(
                KIND,
                job,
                directory.name(),
                cluster.id(),
                previous == null ? "none " + catalogue.lastNumber() : catalogue.latest().number(),
                lostIndex ? " without its index" : "",
                previous != null && previous.times() == null ? " without its times" : "",
                oldIds == null ? "" : " from " + options.oldIds);
    runKeys.add(key);
    Request request =
        new Request(
            directory,
            previous,
            lostIndex,
            false,
            renamings,
            options.compared,
            options.folds,
            oldIds);
    String fold = options.folds == null ? null : options.folds.run;
    if (fold != null) {
      RunInfo earlier = runs.startChild(key, KIND, job, List.of(fold), Wire.encode(request));
      if (earlier.state().ended() && earlier.result() == null) {
        // The run that replaces it would lack the input.
        request =
            new Request(
                directory,
                previous,
                lostIndex,
                false,
                renamings,
                options.compared,
                new Folds(null),
                oldIds);
      }
    }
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
              Wire.encode(
                  new Request(directory, previous, true, true, renamings, null, null, null)));
    }
    if (run.error() != null) {
      throw new Failure(Failure.Kind.JOB_ENDED, "job " + run.id() + " failed: " + run.error());
    }
    byte[] result = CommittedJobs.result(run);
    return oldIds == null
        ? Wire.decode(result, PreparedEdition.class)
        : Wire.decode(result, PublishFlow.Imported.class).orThrow();
  }

  /**
   * The records of a table that is lost count as removed and added, which the limit of churn
   * guards.
   */
  private List<Renaming> renamingsSince(String pin, String job) {
    return Stream.of(cluster.metadata().query(new RenamingsSince(pin, job)))
        .filter(each -> !anyDestroyed(each.files()))
        .toList();
  }

  private boolean hasLostIndex(Catalogue.Kept edition) {
    List<FileRef> named = PublishedEntities.open(store, edition).index();
    if (named.isEmpty() || store.check(named.subList(0, 1)).anyUnreadable()) {
      return !named.isEmpty();
    }
    List<FileRef> all = FileRefs.in(named, SearchIndex.read(store, named).files());
    return store.check(all).anyUnreadable();
  }

  StoredCatalogue.Next withLastMembers(Catalogue catalogue, Set<String> runKeys) {
    return older
        .lackedLayer(catalogue, StoredCatalogue.references(catalogue), runKeys)
        .map(
            layer ->
                new StoredCatalogue.Next(
                    catalogue.withLayer(layer),
                    Map.of(
                        layer,
                        FileRefs.in(
                            layer,
                            CatalogueFile.read(store, layer, CatalogueFile.Withdrawals.class)))))
        .orElseGet(() -> new StoredCatalogue.Next(catalogue));
  }

  /** Without its times if they are lost. Every entity then counts as changed. */
  private Catalogue.Kept latestEdition(Catalogue catalogue, boolean careful) {
    Catalogue.Kept latest = catalogue.editions().getFirst();
    FileRef times = Objects.requireNonNull(latest.times()).file();
    boolean lost =
        careful
            && times != null
            && (anyDestroyed(List.of(times)) || anyDestroyed(catalogue.changeTimes(store).files()));
    return lost ? latest.with(null) : latest;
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
