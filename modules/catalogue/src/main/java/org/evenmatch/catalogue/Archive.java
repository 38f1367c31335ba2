package org.evenmatch.catalogue;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;

/**
 * What a {@link Catalogue} knows of the publications before its recent ones. {@link
 * PublicationHistory} reads them.
 *
 * @param oldest no publication before this number is kept
 * @param rewindFrom the records of no publication before this number are kept, but for the latest
 *     two
 * @param lastRevert the number of the last revert among them, or zero
 * @param volumes {@link CatalogueFile.Volume}s, oldest first. The last is the one that changes
 *     often.
 * @param anchors the editions that are kept whole, oldest first
 */
public record Archive(
    long oldest, long rewindFrom, long lastRevert, List<FileRef> volumes, List<Anchor> anchors) {
  public static final Archive NONE = new Archive(0, 0, 0, List.of(), List.of());

  /** Each is in every publication's log entry, and keeps some files and a snapshot. */
  private static final int MOST_ANCHORS = 500;

  /** An edition that cannot be made from the next one. Those before it are made from it. */
  public record Anchor(long number, Catalogue.Kept edition) {}

  /**
   * What replaces some recent publications.
   *
   * @param before the volumes that it was made from
   * @param numbers those of the publications, oldest first
   * @param anchored those whose editions must stay
   */
  public record Fold(
      List<FileRef> before, List<FileRef> volumes, List<Long> numbers, List<Long> anchored) {
    /** For each new volume, its file and those which it lists. */
    public Map<FileRef, List<FileRef>> files(FileSource files) {
      Map<FileRef, List<FileRef>> listed = new LinkedHashMap<>();
      for (FileRef file : volumes) {
        if (!before.contains(file)) {
          listed.put(
              file, FileRefs.in(file, CatalogueFile.read(files, file, CatalogueFile.Volume.class)));
        }
      }
      return listed;
    }
  }

  /**
   * Forgets the publications before one number, and the records of those before another. Past the
   * most anchors, it forgets the oldest records too.
   */
  Archive from(long kept, long withRecords) {
    int excess = anchors.size() - MOST_ANCHORS;
    long bounded = excess > 0 ? anchors.get(excess - 1).number + 1 : 0;
    long from = Math.max(Math.max(rewindFrom, bounded), Math.max(kept, withRecords));
    return new Archive(
        Math.max(oldest, kept),
        from,
        lastRevert,
        volumes,
        anchors.stream().filter(anchor -> anchor.number >= from).toList());
  }

  Archive withoutAnchors() {
    return new Archive(oldest, rewindFrom, lastRevert, volumes, List.of());
  }
}
