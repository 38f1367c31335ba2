package org.evenmatch.io;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.dataset.write.FileOverlaps;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.OaiPage;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.input.NaturalOrder;
import org.jspecify.annotations.Nullable;

/**
 * The last row with an id wins, so the order of a batch's files decides its records. This refuses a
 * batch in which that was probably not meant. Harvested records have datestamps, which decide in
 * the order's place.
 */
final class FileOrder implements AutoCloseable {
  private static final int LONGEST_NAME = 200;
  private static final int MOST_SERIES = 1000;

  private final Map<String, String> latest = new HashMap<>();

  private final PageOrder pages = new PageOrder();
  private final @Nullable BatchWriter writer;
  private final RecordVersions versions;
  private String stepBack = "";
  private long unharvestedFiles;
  private boolean fileIsHarvested;

  /** Without a writer, the batch is only read. */
  FileOrder(@Nullable BatchWriter writer, Path scratch) {
    this.writer = writer;
    versions = new RecordVersions(scratch);
  }

  void begins(String file, boolean inArchive) {
    unharvestedFiles++;
    fileIsHarvested = false;
    if (writer == null) {
      return;
    }
    writer.beginFile(NameRules.shorten(file, LONGEST_NAME));
    String step = stepBack(file, inArchive);
    if (step != null) {
      stepBack = step;
      writer.doubtOrder();
    }
  }

  boolean isLatest(OaiHeader header) {
    long before = versions.size();
    boolean isLatest = versions.isLatest(header);
    markHarvested(versions.size() == before);
    return isLatest;
  }

  RecordVersions.Repeats add(OaiPage page) {
    markHarvested(false);
    pages.add(page);
    return versions.endPage(page);
  }

  private void markHarvested(boolean renews) {
    unharvestedFiles -= fileIsHarvested ? 0 : 1;
    fileIsHarvested = true;
    if (writer != null) {
      writer.markHarvested(renews);
    }
  }

  /** Throws BAD_INPUT if the finished batch should not be kept. */
  void check(BatchWriter finished, ReadOptions options) {
    boolean orderDecides = unharvestedFiles > 0 || versions.hasTies();
    String late = pages.latePage();
    if (orderDecides && late != null && finished.repeatsIds()) {
      throw Failure.badInput(
          NameRules.shorten(late, LONGEST_NAME)
              + " was given after the page that resumes it, and an id comes twice, so an older version could win;"
              + " give the pages in the order of the harvest, or number them and give their folder");
    }
    if (orderDecides && finished.repeatsAcrossDoubt()) {
      throw Failure.badInput(
          NameRules.shorten(stepBack, 2 * LONGEST_NAME)
              + ", and an id is in several files, so an older version could win;"
              + " give the files' folder, or list or pack them in the order of their numbers");
    }
    FileOverlaps.Overlap overlap = finished.overlap();
    if (overlap != null && !options.laterWins()) {
      throw Failure.badInput(
          String.format(
              Locale.ROOT,
              "%,d of the %,d records of %s would be displaced, as later files such as %s have the same ids; nothing was loaded."
                  + " If they are other records, load each file with a --source of its own; if they are newer versions, add --later-wins",
              overlap.displaced(),
              overlap.records(),
              overlap.file(),
              overlap.by()));
    }
  }

  @Override
  public void close() {
    versions.close();
  }

  /**
   * Describes the step to the next numbered file if it goes back, and was probably not chosen: an
   * archive has its files as they lay on a disk, and a shell puts page-10 before page-9.
   */
  private @Nullable String stepBack(String file, boolean inArchive) {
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
