package org.evenmatch.catalogue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.evenmatch.catalogue.EntityEntries.Departure;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.SortedTable;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/** The records and entities of one publication, opened for reading. Any thread may use it. */
public final class PublishedEntities {
  /** Reads and exports come in parts of about so many rows. */
  private static final long PART_ROWS = 500_000;

  /** Each costs a look-up, so a larger retired entity is judged by a sample. */
  private static final int MEMBERS_ASKED = 1_000;

  /** An entity with its members' ids in UTF-8 byte order, which are read as they are taken. */
  public record Entity(LastingId id, Stream<ByteSlice> members) {}

  private final FileSource files;
  private final CatalogueFile.Edition edition;
  private final LayeredTable entities;

  private PublishedEntities(
      FileSource files, CatalogueFile.Edition edition, LayeredTable entities) {
    this.files = files;
    this.edition = edition;
    this.entities = entities;
  }

  public static PublishedEntities open(FileSource files, Catalogue.Kept kept) {
    CatalogueFile.Edition edition =
        CatalogueFile.read(files, kept.file(), CatalogueFile.Edition.class);
    List<SortedTable> withdrawals =
        kept.withdrawals().stream()
            .map(file -> CatalogueFile.read(files, file, CatalogueFile.Withdrawals.class).rows())
            .toList();
    return new PublishedEntities(files, edition, edition.entities().under(withdrawals));
  }

  /** The same publication, whose pages come from another source. */
  public PublishedEntities through(FileSource other) {
    return new PublishedEntities(other, edition, entities);
  }

  /** Into how many {@link HashSpan#part parts} a table of so many rows is best cut. */
  public static int parts(long rows) {
    return Math.toIntExact(Math.max(1, Math.ceilDiv(rows, PART_ROWS)));
  }

  /** The rules of the published job. */
  public String jobFile() {
    return edition.jobFile();
  }

  /** The files of the search index. */
  public List<FileRef> index() {
    return edition.index();
  }

  /** Whether even the ids that were retired before format 7 list their last members. */
  public boolean hasLastMembers() {
    return Boolean.TRUE.equals(edition.hasLastMembers());
  }

  public List<EntitySize> largest() {
    return edition.largest();
  }

  /** A {@link RecordEntry} under each record's id. */
  public LayeredTable records() {
    return edition.records();
  }

  /** {@link EntityEntries} under each lasting id. */
  public LayeredTable entities() {
    return entities;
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

  /** The entity of an id, or for a retired id its successor. */
  public Optional<Entity> entity(LastingId id) {
    for (LastingId current = id; current != null; ) {
      Iterator<ByteSlice> rest = entities.find(files, current.key()).iterator();
      if (!rest.hasNext()) {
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
      current = successor(current, values.iterator());
    }
    return Optional.empty();
  }

  /**
   * The entity that now has most of a retired id's last members. If all are gone, it is the other
   * entity that one of them left last, or else the one that first took them.
   */
  private @Nullable LastingId successor(LastingId retired, Iterator<ByteSlice> values) {
    List<ByteSlice> members = new ArrayList<>();
    LastingId first = null;
    boolean withdrawn = false;
    while (values.hasNext()) {
      ByteSlice value = values.next();
      if (!EntityEntries.isFormer(value)) {
        first = EntityEntries.successor(value);
      } else if (members.size() < MEMBERS_ASKED) {
        members.add(EntityEntries.formerMember(value));
        withdrawn = EntityEntries.isWithdrawn(value);
      }
    }
    // A revert notes no departures, so a member may still have one from before this id was issued.
    long since = withdrawn ? retired.issue() : 0;
    return withMostOf(members).or(() -> leftLast(members, retired, since)).orElse(first);
  }

  private Optional<LastingId> withMostOf(List<ByteSlice> records) {
    Map<RecordEntry, Integer> shares = new TreeMap<>(Comparator.comparing(RecordEntry::first));
    records.forEach(id -> entryOf(id).ifPresent(entry -> shares.merge(entry, 1, Integer::sum)));
    return shares.entrySet().stream()
        .reduce((best, next) -> next.getValue() > best.getValue() ? next : best)
        .map(best -> best.getKey().entity());
  }

  private Optional<LastingId> leftLast(List<ByteSlice> records, LastingId except, long since) {
    return records.stream()
        .flatMap(id -> entities.find(files, Departure.key(id)).map(row -> Departure.of(id, row)))
        .filter(left -> left.issue() >= since && !left.entity().equals(except))
        .min(Comparator.comparingLong(Departure::issue).reversed().thenComparing(Departure::record))
        .map(Departure::entity);
  }

  private Optional<RecordEntry> entryOf(ByteSlice id) {
    return records()
        .find(files, id)
        .findFirst()
        .map(value -> RecordEntry.of(new KeyedRow(id, value)));
  }
}
