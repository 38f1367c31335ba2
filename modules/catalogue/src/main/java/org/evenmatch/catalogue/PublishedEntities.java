package org.evenmatch.catalogue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.base.ValueCache;
import org.evenmatch.catalogue.EntityEntries.Departure;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.Shelves;
import org.jspecify.annotations.Nullable;

/** The records and entities of one publication, opened for reading. Any thread may use it. */
public final class PublishedEntities {
  /** Reads and exports come in parts of about so many rows. */
  private static final long PART_ROWS = 500_000;

  /** Each costs a look-up, so a larger retired entity is judged by a sample. */
  private static final int MEMBERS_ASKED = 1_000;

  /** The pages of so few are read here, where those of busy records stay in the cache. */
  private static final int FEW_RECORDS = 8;

  /** An entity with its members' ids in UTF-8 byte order, which are read as they are taken. */
  public record Entity(LastingId id, Stream<ByteSlice> members) {}

  private final FileSource files;
  private final CatalogueFile.Edition edition;
  private final Tables tables;
  private final boolean hasLastMembers;

  /**
   * Takes the large layers off their shelves once they are needed, which for many callers is never.
   */
  private static final class Tables {
    private final Supplier<List<LayeredTable>> loader;
    private volatile @Nullable List<LayeredTable> both;

    Tables(Supplier<List<LayeredTable>> loader) {
      this.loader = loader;
    }

    List<LayeredTable> get() {
      List<LayeredTable> loaded = both;
      if (loaded == null) {
        loaded = loader.get();
        both = loaded;
      }
      return loaded;
    }
  }

  private PublishedEntities(
      FileSource files, CatalogueFile.Edition edition, Tables tables, boolean hasLastMembers) {
    this.files = files;
    this.edition = edition;
    this.tables = tables;
    this.hasLastMembers = hasLastMembers;
  }

  public static PublishedEntities open(FileSource files, Catalogue.Kept kept) {
    return open(files, ValueCache.NONE, kept);
  }

  /** The same, without decoding the large layers that the cache has. */
  public static PublishedEntities open(FileSource files, ValueCache cache, Catalogue.Kept kept) {
    CatalogueFile.Edition edition =
        CatalogueFile.readAsStored(files, kept.file(), CatalogueFile.Edition.class);
    List<CatalogueFile.Withdrawals> layers =
        kept.withdrawals().stream()
            .map(file -> CatalogueFile.read(files, file, CatalogueFile.Withdrawals.class))
            .toList();
    return new PublishedEntities(
        files,
        edition,
        new Tables(
            () -> {
              CatalogueFile.Edition filled = edition.filled(files, cache);
              return List.of(
                  filled.records(),
                  filled
                      .entities()
                      .under(layers.stream().map(CatalogueFile.Withdrawals::rows).toList()));
            }),
        Boolean.TRUE.equals(edition.hasLastMembers())
            || layers.stream().anyMatch(layer -> Boolean.TRUE.equals(layer.lastMembers())));
  }

  /** The same publication, whose pages come from another source. */
  public PublishedEntities through(FileSource other) {
    return new PublishedEntities(other, edition, tables, hasLastMembers);
  }

  /**
   * An earlier edition with the same rules. It has no counts, so the next one takes a new census.
   */
  public CatalogueFile.Edition rewound(
      LayeredTable records,
      LayeredTable members,
      List<EntitySize> largest,
      @Nullable TableShape shape) {
    return new CatalogueFile.Edition(
        jobFile(),
        records,
        members,
        largest,
        index(),
        hasLastMembers,
        shape,
        renamedIds(),
        null,
        null,
        null,
        null,
        imported());
  }

  /** Into how many {@link HashSpan#part parts} a table of so many rows is best cut. */
  public static int parts(long rows) {
    return Math.toIntExact(Math.max(1, Math.ceilDiv(rows, PART_ROWS)));
  }

  /** The rules of the published job. */
  public String jobFile() {
    return edition.jobFile();
  }

  /** The directory of the search index, and then the files that keep its others. */
  public List<FileRef> index() {
    return edition.index();
  }

  /** See {@link CatalogueFile.Edition}. */
  public @Nullable Long unindexed() {
    return edition.unindexed();
  }

  /** See {@link CatalogueFile.Edition}. */
  public @Nullable String grouping() {
    return edition.grouping();
  }

  /** Whether even the ids that were retired before format 7 list their last members. */
  public boolean hasLastMembers() {
    return hasLastMembers;
  }

  public RenamedIds renamedIds() {
    return Objects.requireNonNullElse(edition.renamedIds(), RenamedIds.NONE);
  }

  /** See {@link CatalogueFile.Edition}. */
  public @Nullable IdImport imported() {
    return edition.imported();
  }

  /** Null before format 8. */
  public @Nullable TableShape shape() {
    return edition.shape();
  }

  public List<EntitySize> largest() {
    return edition.largest().stream().limit(EntityCensus.SHOWN).toList();
  }

  /** Null before format 8. */
  public @Nullable EntityCensus census() {
    CatalogueFile.Counts counts = edition.counts();
    return counts == null
        ? null
        : new EntityCensus(counts.records(), counts.entities(), edition.largest());
  }

  public Shelves shelves() {
    return Objects.requireNonNullElse(edition.shelves(), Shelves.NONE);
  }

  /** All that the next edition may share layers with. */
  public List<LayeredTable> tables() {
    return List.of(records(), entities(), renamedIds().table());
  }

  /** A {@link RecordEntry} under each record's id. */
  public LayeredTable records() {
    return tables.get().getFirst();
  }

  /** {@link EntityEntries} under each lasting id. */
  public LayeredTable entities() {
    return tables.get().getLast();
  }

  /** Gives the ids of a span's records with their entities, always in the same order. */
  public void forEachRecord(HashSpan span, BiConsumer<ByteSlice, LastingId> records) {
    records()
        .read(files, span)
        .forEach(row -> records.accept(row.key(), RecordEntry.of(row).entity()));
  }

  public Optional<LastingId> entityOf(String recordId) {
    return entryOf(ByteSlice.of(recordId)).map(RecordEntry::entity);
  }

  /** The entities of some records. For more than a few, the table's holders are asked at once. */
  public Map<String, LastingId> entitiesOf(FileWork.Runner holders, List<String> recordIds) {
    if (recordIds.size() > FEW_RECORDS) {
      try {
        return askFor(holders, recordIds);
      } catch (Failure failure) {
        // Only the own source tells a freed file from a lost one.
        if (failure.kind() != Failure.Kind.DAMAGED) {
          throw failure;
        }
      }
    }
    Map<String, LastingId> found = new HashMap<>();
    Iterator<Optional<LastingId>> entities =
        Parallel.map(recordIds, FEW_RECORDS, this::entityOf).iterator();
    recordIds.forEach(id -> entities.next().ifPresent(entity -> found.put(id, entity)));
    return found;
  }

  private Map<String, LastingId> askFor(FileWork.Runner holders, List<String> recordIds) {
    long[] hashes =
        recordIds.stream().mapToLong(id -> ByteSlice.of(id).hash()).sorted().distinct().toArray();
    Map<String, LastingId> found = new HashMap<>();
    records()
        .probe(files, holders, hashes)
        .forEach(row -> found.put(row.key().toString(), RecordEntry.of(row).entity()));
    return found;
  }

  /**
   * Takes the records out of a map that some renamings have given another id, under which they
   * still have the same entity.
   *
   * @param earlier ids and entities from before those renamings
   * @param issues those of the renamings
   */
  void dropKept(Map<ByteSlice, LastingId> earlier, SortedSet<Long> issues) {
    Map<ByteSlice, ByteSlice> now = new HashMap<>();
    earlier.keySet().forEach(id -> now.put(id, id));
    for (long issue : issues) {
      Map<ByteSlice, ByteSlice> next =
          renamedIds().after(files, issue, new HashSet<>(now.values()));
      now.replaceAll((_, id) -> Objects.requireNonNull(next.get(id)));
    }
    now.entrySet().removeIf(each -> each.getKey().equals(each.getValue()));
    if (now.isEmpty()) {
      return;
    }
    Map<ByteSlice, LastingId> entities = new HashMap<>();
    records()
        .probe(
            files, now.values().stream().mapToLong(ByteSlice::hash).sorted().distinct().toArray())
        .forEach(
            row -> entities.put(ByteSlice.of(row.key().toArray()), RecordEntry.of(row).entity()));
    now.forEach((id, latest) -> earlier.remove(id, entities.get(latest)));
  }

  /** The entity of an id as it is written, or its successor. */
  public Optional<Entity> entity(String id) {
    return LastingId.issued(id)
        .flatMap(this::entity)
        .or(() -> imported() == null ? Optional.empty() : entity(LastingId.imported(id)));
  }

  /**
   * The entity of an id, or for a retired id its successor. Throws BAD_INPUT if that takes the last
   * members, and the publication lacks them.
   */
  public Optional<Entity> entity(LastingId id) {
    // After a revert, ids whose members have all gone can lead to each other.
    Set<LastingId> passed = new HashSet<>();
    for (LastingId current = id; current != null && passed.add(current); ) {
      Iterator<ByteSlice> rest = entities().find(files, current.key()).iterator();
      if (!rest.hasNext()) {
        requireLastMembers(id);
        break;
      }
      ByteSlice first = rest.next();
      Stream<ByteSlice> values =
          Stream.concat(
              Stream.of(first),
              StreamSupport.stream(
                  Spliterators.spliteratorUnknownSize(rest, Spliterator.ORDERED), false));
      if (EntityEntries.isMember(first)) {
        return Optional.of(new Entity(current, values));
      }
      requireLastMembers(id);
      current = successor(current, values.iterator());
    }
    return Optional.empty();
  }

  private void requireLastMembers(LastingId id) {
    if (!hasLastMembers) {
      throw cannotTellSuccessor(id);
    }
  }

  /** The refusal of a retired id without {@link #hasLastMembers}. */
  public static Failure cannotTellSuccessor(LastingId id) {
    return Failure.badInput(
        id
            + " is not published, and this publication of a release before 0.7.0 cannot tell its successor; publish a job first");
  }

  /**
   * The entity that now has most of a retired id's last members. If all are gone, it is the other
   * entity that one of them left last, or else the one that first took them.
   */
  private @Nullable LastingId successor(LastingId retired, Iterator<ByteSlice> values) {
    List<List<RenamedIds.Name>> members = new ArrayList<>();
    LastingId first = null;
    boolean withdrawn = false;
    while (values.hasNext()) {
      ByteSlice value = values.next();
      if (!EntityEntries.isFormer(value)) {
        first = EntityEntries.successor(value);
      } else if (members.size() < MEMBERS_ASKED) {
        EntityEntries.Former former = EntityEntries.Former.of(retired, value);
        members.add(renamedIds().names(files, former.record(), former.issue()));
        withdrawn = former.withdrawn();
      }
    }
    // A revert notes no departures, so a member may still have one from before this id was issued.
    long since = withdrawn ? retired.issue() : 0;
    return withMostOf(members.stream().map(names -> names.getLast().id()).toList())
        .or(() -> leftLast(members, retired, since))
        .orElse(first);
  }

  private Optional<LastingId> withMostOf(List<ByteSlice> records) {
    Map<RecordEntry, Integer> shares = new TreeMap<>(Comparator.comparing(RecordEntry::first));
    records.forEach(id -> entryOf(id).ifPresent(entry -> shares.merge(entry, 1, Integer::sum)));
    return shares.entrySet().stream()
        .reduce((best, next) -> next.getValue() > best.getValue() ? next : best)
        .map(best -> best.getKey().entity());
  }

  private Optional<LastingId> leftLast(
      List<List<RenamedIds.Name>> records, LastingId except, long since) {
    return records.stream()
        .flatMap(List::stream)
        .flatMap(this::departure)
        .filter(left -> left.issue() >= since && !left.entity().equals(except))
        .min(Comparator.comparingLong(Departure::issue).reversed().thenComparing(Departure::record))
        .map(Departure::entity);
  }

  private Stream<Departure> departure(RenamedIds.Name name) {
    return entities()
        .find(files, Departure.key(name.id()))
        .map(row -> Departure.of(name.id(), row))
        .filter(left -> name.from() <= left.issue() && left.issue() < name.until());
  }

  private Optional<RecordEntry> entryOf(ByteSlice id) {
    return records()
        .find(files, id)
        .findFirst()
        .map(value -> RecordEntry.of(new KeyedRow(id, value)));
  }
}
