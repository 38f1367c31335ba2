package org.evenmatch.catalogue;

import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * One publication in a catalogue's history.
 *
 * @param time in milliseconds since 1970
 * @param reverts the publication that it took back, if it is a revert
 * @param changes a {@link CatalogueFile.Changes}. A revert shares that of the publication which it
 *     took back.
 * @param reversed whether those changes count backwards
 */
public record PublicationInfo(
    long number,
    long time,
    String job,
    @Nullable Long reverts,
    long records,
    long entities,
    ChangeCounts counts,
    FileRef changes,
    boolean reversed) {

  /** What it changed for each source, by name. The empty name stands for no source. */
  public SortedMap<String, ChangeCounts> sources(FileSource files) {
    SortedMap<String, ChangeCounts> sources = new TreeMap<>(readChanges(files).sources());
    sources.replaceAll((_, each) -> reversed ? each.reversed() : each);
    return sources;
  }

  CatalogueFile.Changes readChanges(FileSource files) {
    return CatalogueFile.read(files, changes, CatalogueFile.Changes.class);
  }
}
