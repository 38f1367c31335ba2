package org.evenmatch.catalogue;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.catalogue.table.KeyedRow;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.SortedTable;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/** The records and entities of one publication, opened for reading. Any thread may use it. */
public final class PublishedEntities {
  /** Reads and exports come in parts of about so many rows. */
  private static final long PART_ROWS = 500_000;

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
    ByteSlice id = ByteSlice.of(recordId);
    return records()
        .find(files, id)
        .findFirst()
        .map(value -> RecordEntry.of(new KeyedRow(id, value)).entity());
  }

  /** The entity of an id, or for a retired id its successor, followed through later merges. */
  public Optional<Entity> entity(LastingId id) {
    for (LastingId current = id; ; ) {
      Iterator<ByteSlice> values = entities.find(files, current.key()).iterator();
      if (!values.hasNext()) {
        return Optional.empty();
      }
      ByteSlice first = values.next();
      if (EntityEntries.isMember(first)) {
        return Optional.of(
            new Entity(
                current,
                Stream.concat(
                    Stream.of(first),
                    StreamSupport.stream(
                        Spliterators.spliteratorUnknownSize(values, Spliterator.ORDERED), false))));
      }
      current = EntityEntries.successor(first);
    }
  }
}
