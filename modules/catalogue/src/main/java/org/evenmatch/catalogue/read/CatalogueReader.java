package org.evenmatch.catalogue.read;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueTables;
import org.evenmatch.catalogue.ChangeCounts;
import org.evenmatch.catalogue.ChangeTimes;
import org.evenmatch.catalogue.PublicationHistory;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.RecordChange;
import org.evenmatch.catalogue.review.ChangePage;
import org.evenmatch.catalogue.search.MatchRules;
import org.evenmatch.catalogue.search.MatchTarget;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.catalogue.search.PublishedRules;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.jspecify.annotations.Nullable;

/**
 * Reads one publication of a catalogue, whatever is published meanwhile. It opens files only as
 * they are needed. Look-ups and searches need an edition that is kept whole, as the latest is.
 */
public final class CatalogueReader {
  /**
   * A table that can be written in parts.
   *
   * @param parts how many it takes, each an equal span of hashes
   */
  public record Table(int parts, BiConsumer<HashSpan, RowWriter> rows) {
    public void writePart(int part, RowWriter out) {
      rows.accept(HashSpan.part(part, parts), out);
    }

    public void writeAll(RowWriter out) {
      rows.accept(HashSpan.ALL, out);
      out.finish();
    }
  }

  private final Editions editions;
  private final Catalogue catalogue;
  private final PublicationHistory history;
  private final PublicationInfo info;

  /** Takes the latest publication for a null. Throws NOT_FOUND if there is no such publication. */
  public CatalogueReader(Editions editions, Catalogue catalogue, @Nullable Long publication) {
    this.editions = editions;
    this.catalogue = catalogue;
    history = catalogue.history(editions.files());
    info = publication == null ? catalogue.latest() : history.get(publication);
  }

  public PublicationInfo info() {
    return info;
  }

  public Catalogue.Kept edition() {
    return catalogue.edition(info.number());
  }

  /** Whether its {@link #edition} is kept. */
  public boolean isWhole() {
    return info.equals(catalogue.latest()) || catalogue.whole().containsKey(info.number());
  }

  /** What it changed for each source. The empty name stands for no source. */
  public SortedMap<String, ChangeCounts> changeCounts() {
    return history.sources(info);
  }

  /** Its entities, for a few look-ups. */
  public PublishedEntities entities() {
    return editions.open(edition());
  }

  /**
   * Whether a record's entity had the same members, with the same content, in an earlier
   * publication.
   */
  public boolean isUnchangedSince(long earlier, String recordId) {
    if (earlier < catalogue.oldest() || earlier > info.number()) {
      return false;
    }
    ChangeTimes times = Objects.requireNonNull(edition().times()).open(editions.files());
    long then = history.get(earlier).time();
    return entities()
        .entityOf(recordId)
        .filter(id -> times.of(editions.files(), id.key()) <= then)
        .isPresent();
  }

  /** The entity of a lasting id, or the successor of a retired one. */
  public Optional<PublishedEntities.Entity> entity(String id) {
    return entities().entity(id);
  }

  public Optional<PublishedEntities.Entity> entityOf(String recordId) {
    PublishedEntities entities = entities();
    return entities.entityOf(recordId).flatMap(entities::entity);
  }

  /** Refuses a source that no publication has had, whose table would look like a quiet night's. */
  public void requireKnown(@Nullable String source) {
    var _ = CatalogueTables.ofSource(source);
    // The snapshot has a source whose last change has been trimmed.
    if (source != null
        && !history.hasHad(source)
        && !SourcePrefixes.has(editions.files(), latestSnapshot(), source)) {
      throw Failure.badInput("the published records have no source " + source);
    }
  }

  private Snapshot latestSnapshot() {
    return editions.snapshot(catalogue.dataset(), catalogue.edition(catalogue.latest().number()));
  }

  /** The {@code id} and {@code entity_id} of a source's records, or for null of all records. */
  public Table records(@Nullable String source) {
    Predicate<ByteSlice> wanted = CatalogueTables.ofSource(source);
    return table(0, rows -> CatalogueTables.recordWriter(wanted, rows));
  }

  /** The rows of {@link CatalogueTables#openChanges} since an earlier publication, or since 0. */
  public Table changes(long since, @Nullable String source) {
    Predicate<ByteSlice> wanted = CatalogueTables.ofSource(source);
    return table(since, rows -> CatalogueTables.changeWriter(wanted, rows));
  }

  /** About the number of changes since a publication, however they are stored. */
  public long rowsSince(long since) {
    return since == 0 ? info.records() : Math.max(0, info.since(history.get(since)).sum());
  }

  private Table table(long since, Function<RowWriter, Consumer<RecordChange>> writer) {
    PublishedChanges changes =
        PublishedChanges.between(editions.files(), catalogue, since, info.number());
    return new Table(
        PublishedEntities.parts(rowsSince(since)),
        (span, rows) -> changes.forEach(editions.files(), span, writer.apply(rows)));
  }

  /** Some of this publication's own changes; see {@link ChangePage#read}. */
  public ChangePage changePage(@Nullable String source, long start, int limit) {
    return ChangePage.read(editions.files(), history, info, source, start, limit);
  }

  /** Searches its records, with file work done by {@code holders}. */
  public void search(FileWork.Runner holders, Consumer<PublishedRecords> search) {
    Catalogue.Kept edition = edition();
    PublishedEntities entities = editions.open(edition);
    Supplier<PublishedRules> rules = () -> editions.rules(edition);
    editions.withSnapshot(
        catalogue.dataset(),
        edition,
        snapshot -> search.accept(new PublishedRecords(snapshot, entities, rules, holders)));
  }

  /** Matches new records against its own. If its tables are lost, the search runs twice. */
  public void match(FileWork.Runner holders, Consumer<MatchTarget> search) {
    MatchRules rules = editions.matchRules(catalogue.dataset(), edition(), holders.cache());
    if (rules.tables() != null) {
      try {
        search.accept(
            MatchTarget.indexed(rules, rules.tables(), entities(), editions.files(), holders));
        return;
      } catch (MatchTarget.LostTables _) {
        editions.requireKept(catalogue.dataset(), edition());
      }
    }
    matchByScan(holders, search);
  }

  /** Gives the same answers without the tables, by reading all records. */
  public void matchByScan(FileWork.Runner holders, Consumer<MatchTarget> search) {
    MatchRules rules = editions.matchRules(catalogue.dataset(), edition(), holders.cache());
    search(
        holders,
        published -> search.accept(MatchTarget.scanned(rules, published, editions.files())));
  }

  /** Checks the sources of a merge, and gives as much of the catalogue as its flow needs. */
  public Catalogue forMerging(@Nullable Long since, @Nullable String source, List<String> prefer) {
    NameRules.checkSource(source);
    prefer.forEach(NameRules::checkSource);
    var _ = catalogue.originOf(info.number());
    return needed(since == null ? 0 : since);
  }

  /**
   * As much of the catalogue as it takes to read this publication, and its changes since another.
   * That ends with the first edition from this one on that is kept whole.
   */
  public Catalogue needed(long since) {
    if (since > info.number()) {
      throw Failure.badInput(
          "publication %d comes after publication %d"
              .formatted(history.get(since).number(), info.number()));
    }
    long first = since == 0 ? info.number() : history.get(since).number();
    Map.Entry<Long, Catalogue.Kept> last =
        Objects.requireNonNull(catalogue.whole().ceilingEntry(info.number()));
    return catalogue
        .upTo(history.get(last.getKey()), last.getValue())
        .trimBefore(first, editions.files());
  }
}
