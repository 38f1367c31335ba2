package org.evenmatch.service.catalogue;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.catalogue.search.PublishedRules;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.SharedQueries;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.reference.ReferencesVersion;
import org.evenmatch.service.JobSnapshot;
import org.evenmatch.store.FileStore;
import org.jspecify.annotations.Nullable;

/**
 * Reads catalogues. Every call sees all that was confirmed before it. To learn that what it has
 * cached is still current, a node asks the leader one small question for all its callers at once.
 */
public final class Publications {
  private static final int CATALOGUES_KEPT = 64;
  private static final int EDITIONS_KEPT = 16;

  /** Indexes and pages that look-ups have read take this fraction of the heap. */
  private static final int CACHE_SHARE = 32;

  private static final int ENTRY_BYTES = 128;

  private record Known(ReferencesVersion.Answer version, Catalogue catalogue) {}

  private record Searchable(JobSnapshot snapshot, PublishedRules rules) {}

  private record Range(String file, int offset, int length) {}

  private final Cluster cluster;
  private final FileSource files;
  private final SharedQueries queries;
  private final Cache<String, Known> catalogues =
      Caffeine.newBuilder().maximumSize(CATALOGUES_KEPT).executor(Runnable::run).build();
  private final Cache<Catalogue.Kept, PublishedEntities> editions =
      Caffeine.newBuilder().maximumSize(EDITIONS_KEPT).softValues().executor(Runnable::run).build();
  private final Cache<Catalogue.Kept, Searchable> searchable =
      Caffeine.newBuilder().maximumSize(EDITIONS_KEPT).softValues().executor(Runnable::run).build();
  private final Cache<Range, byte[]> pages;

  public Publications(Cluster cluster, FileStore store) {
    this.cluster = cluster;
    files = new CatalogueReads(store, cluster.metadata());
    queries = new SharedQueries(cluster.metadata());
    pages =
        Caffeine.newBuilder()
            .maximumWeight(cluster.self().member().memory() / CACHE_SHARE)
            .weigher((Range _, byte[] bytes) -> ENTRY_BYTES + bytes.length)
            .executor(Runnable::run)
            .build();
  }

  /** Reads the files that a catalogue names. */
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
                  .catalogue());
      catalogues.put(dataset, known);
    }
    return known.catalogue();
  }

  /** The latest publication, for look-ups. Throws NOT_FOUND before the first. */
  public PublishedEntities latest(String dataset) {
    Catalogue catalogue = catalogue(dataset);
    return open(catalogue, catalogue.latest().number()).through(this::readCached);
  }

  /**
   * Up to so many members of a record's entity in the latest publication, which must be any that
   * was {@code seen}.
   */
  public List<String> membersWith(String dataset, @Nullable Long seen, String recordId, int most) {
    Catalogue catalogue = catalogue(dataset);
    long number = catalogue.latest().number();
    if (seen != null && seen != number) {
      throw Failure.badInput(
          "the latest publication is now %d, not %d, and what you saw may have changed; look at it again"
              .formatted(number, seen));
    }
    PublishedEntities latest = open(catalogue, number).through(this::readCached);
    return latest
        .entityOf(recordId)
        .flatMap(latest::entity)
        .orElseThrow(
            () ->
                Failure.notFound(
                    "the latest publication of " + dataset + " has no record " + recordId))
        .members()
        .limit(most)
        .map(ByteSlice::toString)
        .toList();
  }

  /** One of the latest two publications, for reading much of it. */
  public PublishedEntities open(Catalogue catalogue, long number) {
    Catalogue.Kept edition = catalogue.edition(number);
    return cached(editions, edition, () -> PublishedEntities.open(files, edition));
  }

  /** The records of the job of one of the latest two publications. */
  public Snapshot snapshot(Catalogue catalogue, long number) {
    return cluster
        .metadata()
        .query(
            new PinnedSnapshot(
                StoredCatalogue.pin(catalogue.dataset(), catalogue.edition(number))));
  }

  /** Searches the records of one of the latest two publications. */
  public void search(
      Catalogue catalogue,
      long number,
      FileWork.Runner holders,
      Consumer<PublishedRecords> search) {
    Catalogue.Kept edition = catalogue.edition(number);
    PublishedEntities entities = open(catalogue, number).through(this::readCached);
    Searchable opened =
        cached(
            searchable,
            edition,
            () ->
                new Searchable(
                    new JobSnapshot(
                        cluster.metadata(), StoredCatalogue.pin(catalogue.dataset(), edition)),
                    PublishedRules.read(files, entities, edition.job().keys())));
    Snapshot snapshot = null;
    try {
      snapshot = opened.snapshot().get();
      search.accept(new PublishedRecords(snapshot, entities, opened.rules(), holders));
    } catch (Failure failure) {
      // A search holds nothing, so a later publication or a compaction may free its files.
      if ((failure.kind() == Failure.Kind.DAMAGED || failure.kind() == Failure.Kind.NOT_FOUND)
          && (!catalogue(catalogue.dataset()).files().contains(edition.file())
              || !opened.snapshot().get().equals(snapshot))) {
        throw Failure.notNow(
            "the published records were moved or replaced during this read; read again");
      }
      throw failure;
    }
  }

  private byte[] readCached(FileRef file, int offset, int length) {
    return cached(
        pages, new Range(file.name(), offset, length), () -> files.read(file, offset, length));
  }

  /** Not the cache's own loading, whose waits a reader's interrupt could not end. */
  private static <K, V> V cached(Cache<K, V> cache, K key, Supplier<V> loader) {
    V value = cache.getIfPresent(key);
    if (value == null) {
      value = loader.get();
      cache.put(key, value);
    }
    return value;
  }
}
