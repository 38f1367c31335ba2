package org.evenmatch.files;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The file store, as the leader of runs uses it. */
public interface LeaderFiles extends RunFiles {
  /** Files of one owner that get their names now, and may be saved later. */
  interface Drafts {
    /** A new name, with the holders that the file will probably have. */
    FileRef name(int size);

    /** Saves files side by side, and returns them with their real holders. */
    List<FileRef> save(Map<FileRef, byte[]> contents);
  }

  Drafts drafts(String owner);

  /**
   * The files that have too few copies on the nodes that answer now. No holder is asked about a
   * file, and while all is well the cost does not depend on the number of files.
   *
   * @param kept names of files in the log, which stand for the files that they list too
   * @param pins snapshots, whose files count only while they have a live holder to be copied from
   * @param round empty, or a run whose {@linkplain #callRoll roll call} is recent enough
   */
  List<FileRef> endangered(Collection<String> kept, List<String> pins, List<String> round);

  /**
   * Waits while the cluster heals many {@linkplain #endangered endangered} files.
   *
   * @return the search's last answer, which is left for the caller to {@link #restore}
   */
  default List<FileRef> afterHealing(Supplier<List<FileRef>> search) {
    return search.get();
  }

  /** Those of the files of which no holder has verified every byte just now. */
  default List<FileRef> unverified(List<FileRef> files) {
    return files;
  }

  /**
   * Makes sure that all of these files can be read. One that no holder verifies is read through
   * {@code reader}, which tells damage from a passing fault.
   */
  default void requireReadable(List<FileRef> files, FileSource reader) {
    int piece = 1 << 20;
    List<FileRef> doubtful = unverified(files);
    while (!doubtful.isEmpty()) {
      FileRef file = doubtful.getFirst();
      for (int at = 0; at < file.size(); at += piece) {
        reader.read(file, at, Math.min(piece, file.size() - at));
      }
      doubtful = unverified(doubtful.subList(1, doubtful.size()));
    }
  }

  /**
   * Tells from now on whether a storage node has gone down since. Whoever confirms copies asks this
   * last, and begins again if so: a holder may have answered and then died in a later wait.
   */
  default BooleanSupplier watchNodes() {
    return () -> false;
  }

  /** Starts to find out which nodes answer, as a run begins. */
  default void callRoll(String run) {}
}
