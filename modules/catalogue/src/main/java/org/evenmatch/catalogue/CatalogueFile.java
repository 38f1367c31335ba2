package org.evenmatch.catalogue;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.ValueCache;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileList;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.Shelves;
import org.evenmatch.table.SortedTable;
import org.jspecify.annotations.Nullable;

/**
 * A small file that lists the files of some tables. A {@link Catalogue} refers only to these.
 *
 * <p>The named reference {@code catalogue/DATASET/head} holds the list of a data set's publications
 * and the cluster's id, as compressed CBOR. Each reference {@code catalogue/DATASET/files/NAME}
 * keeps one <i>catalogue file</i> and the tables that it lists. For each edition that is kept
 * whole, one of them also keeps the job's snapshot and its {@link PublishedKeys#files tables and
 * big blocks}.
 *
 * <p>A catalogue file is a version byte (1) and compressed CBOR. It lists one of these, or with
 * version 2 a {@link #PAIR}:
 *
 * <ul>
 *   <li>edition: Each record's entity, and each entity's members or successor. Each is a {@link
 *       LayeredTable}. It also has the {@link RenamedIds}.
 *   <li>changes: Each record whose entity or content differs from the publication before
 *   <li>withdrawals: The ids that a publication issued, with the successors that they get if it is
 *       reverted
 *   <li>times: When each entity last changed
 *   <li>volume: Some of the archived publications
 *   <li>overlay: The records in which an edition differs from a later one's snapshot
 * </ul>
 */
public sealed interface CatalogueFile extends FileList {
  int VERSION = 1;

  /** A file of two lists, each after its length. The second has times or withdrawals. */
  int PAIR = 2;

  default FileRef save(FileSink sink) {
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.write(Wire.compress(this));
    return sink.save(out);
  }

  /** Saves an edition with its times, or changes with their withdrawals, which spares a file. */
  default FileRef saveWith(FileSink sink, @Nullable CatalogueFile second) {
    if (second == null) {
      return save(sink);
    }
    ByteWriter out = new ByteWriter();
    out.writeByte(PAIR);
    for (CatalogueFile list : List.of(this, second)) {
      byte[] frame = Wire.compress(list);
      out.writeSized(frame, 0, frame.length);
    }
    return sink.save(out);
  }

  static <T extends CatalogueFile> T read(FileSource files, FileRef file, Class<T> type) {
    T stored = readAsStored(files, file, type);
    return stored instanceof Edition edition
        ? type.cast(edition.filled(files, ValueCache.NONE))
        : stored;
  }

  /** An edition's shelved layers are then empty, so it names just the files to keep. */
  static <T extends CatalogueFile> T readAsStored(FileSource files, FileRef file, Class<T> type) {
    byte[] bytes = files.readShared(file, 0, file.size());
    if (bytes[0] == PAIR) {
      ByteReader in = new ByteReader(bytes, 1, bytes.length - 1);
      if (type == Times.class || type == Withdrawals.class) {
        in.skip(in.readVarInt());
      }
      return Wire.decode(in.readSized(), type);
    }
    StoredFiles.checkVersion(file, bytes[0], VERSION);
    return Wire.decode(Arrays.copyOfRange(bytes, 1, bytes.length), type);
  }

  /**
   * One job's entities under lasting ids.
   *
   * @param records a {@link RecordEntry} under each record's id
   * @param entities {@link EntityEntries} under each lasting id
   * @param largest the largest entities, largest first
   * @param index the files of the search index
   * @param hasLastMembers true once the ids that were retired before format 7 have theirs too
   * @param renamedIds null before format 8
   * @param shape null before format 8
   * @param counts null before format 8
   * @param grouping that of the job's {@code EntitySet}; null before format 8
   * @param unindexed about what a search must read beside the index, in rows; null before format 8
   * @param shelves those of the two tables, if they have any
   * @param imported what the first publication made of another system's ids, if it had any
   */
  record Edition(
      String jobFile,
      LayeredTable records,
      LayeredTable entities,
      List<EntitySize> largest,
      List<FileRef> index,
      @Nullable Boolean hasLastMembers,
      @Nullable TableShape shape,
      @Nullable RenamedIds renamedIds,
      @Nullable Counts counts,
      @Nullable String grouping,
      @Nullable Long unindexed,
      @Nullable Shelves shelves,
      @Nullable IdImport imported)
      implements CatalogueFile {
    /** The same with other tables of records and of entities. */
    public Edition with(List<LayeredTable> both, @Nullable Shelves other) {
      return new Edition(
          jobFile,
          both.getFirst(),
          both.getLast(),
          largest,
          index,
          hasLastMembers,
          shape,
          renamedIds,
          counts,
          grouping,
          unindexed,
          other,
          imported);
    }

    Edition filled(FileSource files, ValueCache cache) {
      return shelves == null
          ? this
          : with(shelves.fill(files, cache, List.of(records, entities)), shelves);
    }
  }

  /** With the largest entities, an edition's {@link EntityCensus}. */
  record Counts(long records, long entities) {}

  /**
   * What an edition changed in the one before it.
   *
   * @param rows a {@link RecordChange} for each record that differs; none for a first edition
   * @param sources the counts of each source that has any, with the empty name for no source
   * @param shapes null before format 8
   */
  record Changes(SortedTable rows, Map<String, ChangeCounts> sources, @Nullable Shapes shapes)
      implements CatalogueFile {}

  /**
   * A part of an {@link Archive}.
   *
   * @param shrunk the sources of which archived publications have removed records
   * @param sinceAnchor the changes that have been archived since the last anchor
   */
  record Volume(List<HistorySegment> segments, Set<String> shrunk, long sinceAnchor)
      implements CatalogueFile {}

  /** Batches that follow those of a snapshot. */
  record Overlay(List<Batch> batches) implements CatalogueFile {}

  /** The shapes of the edition before, if it is known, and of the new one. */
  record Shapes(@Nullable TableShape before, TableShape after) {}

  /**
   * What gives a publication's {@link ChangeTimes}.
   *
   * @param earlier those of the publication before the edition's first
   * @param changed an empty value under each id that the edition changed
   */
  record Times(ChangeTimes earlier, SortedTable changed) implements CatalogueFile {}

  /**
   * The ids that an edition issued, with the successors that they have if it is reverted.
   *
   * @param lastMembers true if it has the last members that an edition from before format 7 lacks
   *     instead
   */
  record Withdrawals(SortedTable rows, @Nullable Boolean lastMembers) implements CatalogueFile {
    public Withdrawals(SortedTable rows) {
      this(rows, null);
    }
  }
}
