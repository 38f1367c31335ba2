package org.evenmatch.catalogue;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.table.LayeredTable;
import org.evenmatch.catalogue.table.SortedTable;
import org.evenmatch.dataset.segment.StoredFiles;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * A small file that lists the files of some tables. A {@link Catalogue} refers only to these.
 *
 * <p>The named reference {@code catalogue/DATASET/head} holds the list of a data set's publications
 * and the cluster's id, as compressed CBOR. Each reference {@code catalogue/DATASET/files/NAME}
 * keeps one <i>catalogue file</i> and the tables that it lists. For each of the latest two
 * publications, one of them also keeps the job's snapshot and its stored analysis, without the
 * files that the analysis lists.
 *
 * <p>A catalogue file is a version byte (1) and compressed CBOR. It lists one of these:
 *
 * <ul>
 *   <li>edition: Each record's entity, and each entity's members or successor. Each table is a base
 *       with overlays, and a key's rows are those of the last layer that has the key. An empty
 *       value hides the key.
 *   <li>changes: Each record whose entity or content differs from the publication before
 *   <li>withdrawals: The ids that a publication issued, with the successors that they get if it is
 *       reverted
 * </ul>
 */
public sealed interface CatalogueFile {
  int VERSION = 1;

  /** The files of its tables. */
  List<FileRef> files();

  default FileRef save(FileSink sink) {
    ByteWriter out = new ByteWriter();
    out.writeByte(VERSION);
    out.write(Wire.compress(this));
    return sink.save(out);
  }

  static <T extends CatalogueFile> T read(FileSource files, FileRef file, Class<T> type) {
    byte[] bytes = files.read(file);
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
   */
  record Edition(
      String jobFile,
      LayeredTable records,
      LayeredTable entities,
      List<EntitySize> largest,
      List<FileRef> index,
      @Nullable Boolean hasLastMembers)
      implements CatalogueFile {
    @Override
    public List<FileRef> files() {
      return Stream.of(records.files(), entities.files(), index).flatMap(List::stream).toList();
    }
  }

  /**
   * What an edition changed in the one before it.
   *
   * @param rows a {@link RecordChange} for each record that differs; none for a first edition
   * @param sources the counts of each source that has any, with the empty name for no source
   */
  record Changes(SortedTable rows, Map<String, ChangeCounts> sources) implements CatalogueFile {
    @Override
    public List<FileRef> files() {
      return rows.files();
    }
  }

  /** The ids that an edition issued, with the successors that they have if it is reverted. */
  record Withdrawals(SortedTable rows) implements CatalogueFile {
    @Override
    public List<FileRef> files() {
      return rows.files();
    }
  }
}
