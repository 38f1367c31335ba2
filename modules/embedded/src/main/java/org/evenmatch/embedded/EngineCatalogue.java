package org.evenmatch.embedded;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.evenmatch.base.Failure;
import org.evenmatch.base.ValueCache;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueTables;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.PreparedEdition;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishedJob;
import org.evenmatch.catalogue.PublishedKeys;
import org.evenmatch.catalogue.PublishingRules;
import org.evenmatch.catalogue.export.MergeFlow;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.catalogue.read.Editions;
import org.evenmatch.catalogue.search.MatchSearch;
import org.evenmatch.catalogue.search.NewRecords;
import org.evenmatch.catalogue.search.WordSearch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.io.ResultTables;
import org.evenmatch.runtime.RunCache;
import org.evenmatch.table.ByteSlice;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link Engine}'s publications, which follow the rules of a cluster's. They last until the
 * engine is closed. Any thread may call it, and each read sees one publication. Streams stay open.
 */
public final class EngineCatalogue {
  private static final Logger LOG = LoggerFactory.getLogger(EngineCatalogue.class);

  /** A published entity, with its members' ids in UTF-8 byte order. */
  public record Entity(String id, List<String> members) {}

  /**
   * A publication's totals.
   *
   * @param reverts the number of the publication that it took back, if any
   */
  public record Publication(
      long number,
      String job,
      @Nullable Long reverts,
      long records,
      long entities,
      ChangeCounts counts) {}

  private final EngineResources workspace;
  private final LocalBatches batches;
  private final Map<String, JobResult> jobs = new ConcurrentHashMap<>();
  private final Editions editions = new KeptJobs();
  private volatile Catalogue catalogue = Catalogue.empty("the engine");
  private long issues;

  EngineCatalogue(EngineResources workspace, LocalBatches batches) {
    this.batches = batches;
    this.workspace = workspace;
  }

  /** Makes a job's entities the next publication, and returns its number. */
  public long publish(JobResult result) {
    return publish(result, Catalogue.MAX_CHURN);
  }

  /** The same, if so many percent of the published records may leave or change their entity id. */
  public long publish(JobResult result, double maxChurn) {
    PublishingRules.checkMaxChurn(maxChurn);
    if (!result.belongsTo(workspace)) {
      throw Failure.badInput("only the engine that ran a job can publish it");
    }
    long seen = catalogue.lastNumber();
    return workspace.inTurn(() -> publishAfter(seen, result, maxChurn));
  }

  private synchronized long publishAfter(long seen, JobResult result, double maxChurn) {
    Snapshot snapshot = result.snapshot();
    // Each change adds one batch.
    int changes = snapshot.batches().size();
    PublishedJob job =
        new PublishedJob(result.id(), changes, changes, PublishedKeys.of(result.stored()));
    if (new PublishingRules(catalogue)
        .needsPublishing(job, result::rules, kept -> jobOf(kept).rules(), seen)) {
      PublishFlow.Previous previous =
          catalogue.editions().stream()
              .findFirst()
              .map(
                  kept ->
                      new PublishFlow.Previous(
                          kept,
                          jobOf(kept).snapshot(),
                          batches.renamings(jobOf(kept).snapshot(), snapshot)))
              .orElse(null);
      Object next =
          workspace
              .run(result.publishFlow(++issues, previous), snapshot, (_, _) -> {})
              .commit()
              .result();
      jobs.put(job.id(), result);
      catalogue =
          catalogue.publish(
              job, (PreparedEdition) next, maxChurn, System.currentTimeMillis(), workspace.files());
    }
    return catalogue.latest().number();
  }

  /**
   * Publishes again what came before the latest publication, and returns the new number. It fails
   * if the latest is itself a revert.
   */
  public long revert() {
    return takeBack(null, catalogue.lastNumber());
  }

  /** Takes back this publication, which must be the latest and may be a revert. */
  public long revert(long publication) {
    return takeBack(publication, null);
  }

  private synchronized long takeBack(@Nullable Long named, @Nullable Long seen) {
    catalogue = catalogue.revert(named, seen, System.currentTimeMillis());
    return catalogue.latest().number();
  }

  /** All publications, oldest first. */
  public List<Publication> publications() {
    return catalogue.publications().stream()
        .map(
            each ->
                new Publication(
                    each.number(),
                    each.job(),
                    each.reverts(),
                    each.records(),
                    each.entities(),
                    each.counts()))
        .toList();
  }

  /** What a publication changed for each source. The empty name stands for no source. */
  public Map<String, ChangeCounts> changeCounts(long publication) {
    return new CatalogueReader(editions, catalogue, publication).changeCounts();
  }

  /** Writes {@code id} and {@code entity_id} for a source's records, or for null all records. */
  public void writePublished(@Nullable String source, TableFormat format, OutputStream out) {
    latestWith(source).records(source).writeAll(ResultTables.openEntities(format, out));
  }

  /** Writes {@code id}, {@code old_entity_id} and {@code new_entity_id} where the two differ. */
  public void writeChanges(
      long since, @Nullable String source, TableFormat format, OutputStream out) {
    latestWith(source).changes(since, source).writeAll(CatalogueTables.openChanges(format, out));
  }

  /** The entity of a lasting id, or the successor of a retired one. */
  public Optional<Entity> entity(String id) {
    return latest().entity(id).map(EngineCatalogue::read);
  }

  /** The entity of a published record. */
  public Optional<Entity> entityOf(String recordId) {
    return latest().entityOf(recordId).map(EngineCatalogue::read);
  }

  /**
   * Writes one merged record for each entity.
   *
   * @param since if not null, only what differs from this publication is written, with deletions
   * @param source if not null, only the entities that it holds are written
   * @param prefer the sources whose members become the base of a record, best first
   */
  public void writeMerged(
      @Nullable Long since,
      @Nullable String source,
      List<String> prefer,
      OutputFormat format,
      OutputStream out)
      throws IOException {
    CatalogueReader latest = latest();
    Catalogue now = latest.forMerging(since, source, prefer);
    JobResult job = jobOf(latest.edition());
    // A MARC record names its data set, and only the job file has that name.
    Catalogue named =
        new Catalogue(
            job.stored().spec().dataset(),
            now.lastNumber(),
            now.publications(),
            now.editions(),
            now.archive());
    job.writeMerged(
        MergeFlow.ofPublished(named, job.snapshot(), since, source, prefer, format), format, out);
  }

  /**
   * Writes {@code id}, {@code entity_id} and the fields of the records that meet all terms.
   *
   * @param terms each as FIELD=TEXT
   * @param isbn if not null, one that the field {@code isbn} must have, in any spelling
   * @param after if not null, the last id of the page before
   */
  public void find(
      List<String> terms,
      @Nullable String isbn,
      @Nullable String after,
      long limit,
      TableFormat format,
      OutputStream out) {
    if (limit < 1) {
      throw Failure.badInput("the limit must be at least 1, not " + limit);
    }
    latest()
        .search(
            here(ValueCache.NONE),
            published -> new WordSearch(published, terms, isbn, after, limit).write(format, out));
  }

  /**
   * Writes {@code id}, {@code match_id}, {@code entity_id} and {@code score} for the published
   * records that a file's records would match. It saves nothing, and logs a warning if something
   * may have hidden matches, such as a lacking column.
   *
   * @param minScore null for the published job's threshold
   */
  public void match(
      Path file,
      ReadOptions options,
      @Nullable Double minScore,
      TableFormat format,
      OutputStream out)
      throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      match(latest(), newRecords(file.toString(), in, options), minScore, format, out);
    }
  }

  /** The same for records as {@link Engine#add} takes them. */
  public void match(
      @Nullable String source,
      Iterable<? extends Map<String, ?>> records,
      @Nullable Double minScore,
      TableFormat format,
      OutputStream out)
      throws IOException {
    NewRecords read =
        newRecords(
            "records", new JsonLinesStream(records.iterator()), JsonLinesStream.options(source));
    match(latest(), read, minScore, format, out);
  }

  private void match(
      CatalogueReader reader,
      NewRecords records,
      @Nullable Double minScore,
      TableFormat format,
      OutputStream out) {
    RunCache cache = new RunCache(workspace.budget());
    try {
      reader.match(
          here(cache),
          target -> MatchSearch.write(target, records, minScore, format, out, LOG::warn));
    } finally {
      cache.close();
    }
  }

  private NewRecords newRecords(String name, InputStream in, ReadOptions options)
      throws IOException {
    NewRecords records = new NewRecords(options);
    records.read(name, in, workspace.scratch(), workspace.budget());
    return records;
  }

  FileWork.Runner here(ValueCache cache) {
    return FileWork.Runner.here(workspace.files(), cache);
  }

  private JobResult jobOf(Catalogue.Kept edition) {
    return Objects.requireNonNull(jobs.get(edition.job().id()));
  }

  private static Entity read(PublishedEntities.Entity entity) {
    return new Entity(entity.id().toString(), entity.members().map(ByteSlice::toString).toList());
  }

  CatalogueReader latest() {
    return new CatalogueReader(editions, catalogue, null);
  }

  private CatalogueReader latestWith(@Nullable String source) {
    CatalogueReader latest = latest();
    latest.requireKnown(source);
    return latest;
  }

  /** An edition's records are those of its job, which the engine keeps. */
  private final class KeptJobs implements Editions {
    @Override
    public FileSource files() {
      return workspace.files();
    }

    @Override
    public Snapshot snapshot(String dataset, Catalogue.Kept edition) {
      return jobOf(edition).snapshot();
    }
  }
}
