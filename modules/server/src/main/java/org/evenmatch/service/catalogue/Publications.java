package org.evenmatch.service.catalogue;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.ValueCache;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.catalogue.read.Editions;
import org.evenmatch.catalogue.search.MatchRules;
import org.evenmatch.catalogue.search.PublishedBatches;
import org.evenmatch.catalogue.search.PublishedRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.files.FileSource;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.SharedQueries;
import org.evenmatch.metadata.batch.PinnedOutline;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.batch.RenamingsSince;
import org.evenmatch.metadata.reference.ReferencesVersion;
import org.evenmatch.service.JobSnapshot;
import org.evenmatch.store.FileStore;
import org.evenmatch.table.ByteSlice;
import org.jspecify.annotations.Nullable;

/**
 * Reads catalogues. Every call sees all that was confirmed before it. To learn that what it has
 * cached is still current, a node asks the leader one small question for all its callers at once.
 */
public final class Publications implements Editions {
  private static final int CATALOGUES_KEPT = 64;
  private static final int EDITIONS_KEPT = 16;

  private record Known(ReferencesVersion.Answer version, Catalogue catalogue) {}

  private final Cluster cluster;
  private final FileSource files;
  private final ValueCache cache;
  private final SharedQueries queries;
  private final Cache<String, Known> catalogues =
      Caffeine.newBuilder().maximumSize(CATALOGUES_KEPT).executor(Runnable::run).build();
  private final SharedCache<Catalogue.Kept, PublishedEntities> editions =
      new SharedCache<>(EDITIONS_KEPT);
  private final SharedCache<Catalogue.Kept, PublishedRules> rules =
      new SharedCache<>(EDITIONS_KEPT);
  private final SharedCache<Catalogue.Kept, MatchRules> matchRules =
      new SharedCache<>(EDITIONS_KEPT);
  private final SharedCache<Catalogue.Kept, JobSnapshot> snapshots = SharedCache.ofLargeValues();

  public Publications(Cluster cluster, FileStore store, ValueCache cache) {
    this.cache = cache;
    this.cluster = cluster;
    files = new CatalogueReads(store, cluster.metadata());
    queries = new SharedQueries(cluster.metadata());
  }

  @Override
  public FileSource files() {
    return files;
  }

  /** A data set's catalogue, which may be empty. */
  public Catalogue catalogue(String dataset) {
    // Read first, so that a catalogue is never older than the version that it is kept under.
    ReferencesVersion.Answer version = queries.query(new ReferencesVersion());
    Known known = catalogues.getIfPresent(dataset);
    if (known == null || !known.version().equals(version)) {
      known =
          new Known(
              version,
              StoredCatalogue.of(dataset, queries.query(StoredCatalogue.query(dataset)))
                  .catalogue()
                  .visible());
      catalogues.put(dataset, known);
    }
    return known.catalogue();
  }

  /** Reads a publication, or for null the latest. Throws NOT_FOUND if there is none. */
  public CatalogueReader reader(String dataset, @Nullable Long publication) {
    return new CatalogueReader(this, catalogue(dataset), publication);
  }

  /**
   * Up to so many members of a record's entity in the latest publication, which must not have
   * changed since one that was {@code seen}.
   */
  public List<String> membersWith(String dataset, @Nullable Long seen, String recordId, int most) {
    CatalogueReader latest = reader(dataset, null);
    long number = latest.info().number();
    if (seen != null && seen != number && !latest.isUnchangedSince(seen, recordId)) {
      throw Failure.badInput(
          "the latest publication is now %d, not %d, and what you saw may have changed; look at it again"
              .formatted(number, seen));
    }
    List<String> members =
        latest
            .entityOf(recordId)
            .orElseThrow(
                () ->
                    Failure.notFound(
                        "the latest publication of " + dataset + " has no record " + recordId))
            .members()
            .limit(most)
            .map(ByteSlice::toString)
            .toList();
    RenamingsSince renamings =
        new RenamingsSince(StoredCatalogue.pin(dataset, latest.edition()), null);
    List<String> named = Stream.concat(Stream.of(recordId), members.stream()).toList();
    if (!Renaming.follow(List.of(queries.query(renamings)), named, files).isEmpty()) {
      throw Failure.badInput(
          "records of this entity have had new ids since the latest publication; publish a new job first");
    }
    return members;
  }

  @Override
  public PublishedEntities open(Catalogue.Kept edition) {
    return editions.get(edition, () -> PublishedEntities.open(files, cache, edition));
  }

  @Override
  public PublishedRules rules(Catalogue.Kept edition) {
    return rules.get(edition, () -> Editions.super.rules(edition));
  }

  @Override
  public MatchRules matchRules(String dataset, Catalogue.Kept edition, ValueCache cache) {
    return matchRules.get(edition, () -> Editions.super.matchRules(dataset, edition, cache));
  }

  @Override
  public void requireKept(String dataset, Catalogue.Kept edition) {
    if (!catalogue(dataset).files().contains(edition.file())) {
      throw moved();
    }
  }

  private static Failure moved() {
    return Failure.notNow(
        "the published records were moved or replaced during this read; read again");
  }

  @Override
  public Snapshot snapshot(String dataset, Catalogue.Kept edition) {
    return edition.snapshot(
        files, cluster.metadata().query(new PinnedSnapshot(StoredCatalogue.pin(dataset, edition))));
  }

  @Override
  public Snapshot outline(String dataset, Catalogue.Kept edition, boolean withSources) {
    try {
      return edition.snapshot(
          files,
          cluster
              .metadata()
              .query(new PinnedOutline(StoredCatalogue.pin(dataset, edition), withSources)));
    } catch (Failure failure) {
      requireKept(dataset, edition);
      throw failure;
    }
  }

  @Override
  public void withSnapshot(
      String dataset, Catalogue.Kept edition, Consumer<PublishedBatches> search) {
    JobSnapshot kept =
        snapshots.get(
            edition,
            () -> new JobSnapshot(cluster.metadata(), StoredCatalogue.pin(dataset, edition)));
    LentBatches batches = new LentBatches(kept, pinned -> edition.snapshot(files, pinned));
    try {
      search.accept(batches);
    } catch (Failure failure) {
      // A search holds nothing, so a later publication or a compaction may free its files.
      if (failure.kind() == Failure.Kind.DAMAGED || failure.kind() == Failure.Kind.NOT_FOUND) {
        requireKept(dataset, edition);
        if (batches.haveMoved()) {
          throw moved();
        }
      }
      throw failure;
    }
  }
}
