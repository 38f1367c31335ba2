package org.evenmatch.format;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;

/**
 * Refuses a folder or an archive whose entries show that its files are not the whole table, or
 * more.
 */
final class WriterMarks {
  private static final Set<String> TABLE_LOGS = Set.of("_delta_log", ".hoodie");

  /** Databricks marks the start and the commit of each write. */
  private static final Pattern WRITE = Pattern.compile("(?s)(.*/)?_(started|committed)_(\\w+)");

  private final String folder;

  // Hashes, as an archive may have any number of long names.
  private final IntSet started = new IntOpenHashSet();
  private final IntSet committed = new IntOpenHashSet();

  WriterMarks(String folder) {
    this.folder = folder;
  }

  /** Takes each file and folder inside. */
  void see(String relativePath) {
    List<String> names = List.of(relativePath.split("/", -1));
    if (names.stream().anyMatch(TABLE_LOGS::contains)) {
      throw Failure.badInput(
          folder
              + " is a Delta Lake or Hudi table, whose files also hold deleted rows; export it as plain Parquet");
    }
    if (names.contains("_temporary")) {
      throw Failure.badInput(folder + " holds _temporary, so its writer has not finished");
    }
    Matcher write = WRITE.matcher(relativePath);
    if (write.matches()) {
      (write.group(2).equals("started") ? started : committed)
          .add((write.group(1) + write.group(3)).hashCode());
    }
  }

  void finish() {
    if (!committed.containsAll(started)) {
      throw Failure.badInput(
          folder + " holds a _started file without its _committed, so its writer has not finished");
    }
  }
}
