package org.evenmatch.io;

import java.util.HashMap;
import java.util.Map;
import org.evenmatch.format.input.NaturalOrder;
import org.jspecify.annotations.Nullable;

/**
 * Finds numbered files whose order was probably not chosen: an archive has its files as they lay on
 * a disk, and a shell puts page-10 before page-9.
 */
final class FileOrder {
  private static final int MOST_SERIES = 1000;

  private final Map<String, String> latest = new HashMap<>();

  /** Takes the next file, and describes the step to it if that goes back. */
  @Nullable String stepBack(String file, boolean inArchive) {
    if (latest.size() == MOST_SERIES) {
      latest.clear();
    }
    String before = latest.put(NaturalOrder.series(file), file);
    return before != null
            && NaturalOrder.descend(before, file)
            && (inArchive || file.length() < before.length())
        ? file + " comes after " + before
        : null;
  }
}
