package org.evenmatch.catalogue;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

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

  /** Of either kind. Each is in every publication's log entry, and keeps files and a snapshot. */
  private static final int MOST_ANCHORS = 500;

  /**
   * An edition from which those before it are made.
   *
   * @param spare true if it can be made from the next one too, and only shortens the way back;
   *     otherwise null
   */
  public record Anchor(
      long number,
      Catalogue.Kept edition,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean spare) {}

  /**
   * What replaces some recent publications.
   *
   * @param before the volumes that it was made from
   * @param numbers those of the publications, oldest first
   * @param anchored those whose editions must stay
   * @param spare those whose editions may stay, as {@link Anchor#spare} anchors
   */
  public record Fold(
      List<FileRef> before,
      List<FileRef> volumes,
      List<Long> numbers,
      List<Long> anchored,
      List<Long> spare) {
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
   * most anchors that are not spare, it forgets the oldest records too.
   */
  Archive from(long kept, long withRecords) {
    List<Anchor> needed = anchors.stream().filter(anchor -> anchor.spare == null).toList();
    int excess = needed.size() - MOST_ANCHORS;
    long bounded = excess > 0 ? needed.get(excess - 1).number + 1 : 0;
    long from = Math.max(Math.max(rewindFrom, bounded), Math.max(kept, withRecords));
    return new Archive(
        Math.max(oldest, kept),
        from,
        lastRevert,
        volumes,
        thinned(anchors.stream().filter(anchor -> anchor.number >= from).toList()));
  }

  /** Of too many spare anchors, those go whose neighbours are closest. */
  private static List<Anchor> thinned(List<Anchor> all) {
    List<Anchor> left = new ArrayList<>(all);
    long spare = all.stream().filter(anchor -> anchor.spare != null).count();
    for (; spare > MOST_ANCHORS; spare--) {
      int closest =
          IntStream.range(1, left.size() - 1)
              .filter(at -> left.get(at).spare != null)
              .boxed()
              .min(
                  Comparator.comparingLong(at -> left.get(at + 1).number - left.get(at - 1).number))
              .orElseThrow();
      left.remove(closest);
    }
    return List.copyOf(left);
  }

  Archive withoutAnchors() {
    return new Archive(oldest, rewindFrom, lastRevert, volumes, List.of());
  }
}
