package org.evenmatch.catalogue;

import java.util.Objects;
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
 * @param changes a {@link CatalogueFile.Changes}, or null once it is archived. A plain revert
 *     shares that of the publication which it took back.
 * @param reversed whether those changes count backwards
 * @param total its counts and those of the publications before it. Only differences mean anything.
 *     Formats before 8 stored none, but in a catalogue it is never null.
 */
public record PublicationInfo(
    long number,
    long time,
    String job,
    @Nullable Long reverts,
    long records,
    long entities,
    ChangeCounts counts,
    @Nullable FileRef changes,
    boolean reversed,
    @Nullable ChangeCounts total) {

  /** What a recent one changed for each source, by name. The empty name stands for no source. */
  public SortedMap<String, ChangeCounts> sources(FileSource files) {
    SortedMap<String, ChangeCounts> sources = new TreeMap<>(readChanges(files).sources());
    sources.replaceAll((_, each) -> reversed ? each.reversed() : each);
    return sources;
  }

  /** The sum of the counts of the publications after an earlier one, up to this one. */
  public ChangeCounts since(PublicationInfo earlier) {
    return Objects.requireNonNull(total).minus(Objects.requireNonNull(earlier.total));
  }

  public PublicationInfo archived() {
    return new PublicationInfo(
        number, time, job, reverts, records, entities, counts, null, false, total);
  }

  PublicationInfo at(long other) {
    return new PublicationInfo(
        number, other, job, reverts, records, entities, counts, changes, reversed, total);
  }

  /** With its total, if it comes after a publication, or for null after none. */
  PublicationInfo after(@Nullable PublicationInfo before) {
    ChangeCounts sum = before == null ? counts : counts.plus(Objects.requireNonNull(before.total));
    return total != null
        ? this
        : new PublicationInfo(
            number, time, job, reverts, records, entities, counts, changes, reversed, sum);
  }

  CatalogueFile.Changes readChanges(FileSource files) {
    return CatalogueFile.read(files, Objects.requireNonNull(changes), CatalogueFile.Changes.class);
  }
}
