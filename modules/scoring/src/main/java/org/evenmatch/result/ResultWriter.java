package org.evenmatch.result;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileSink;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.score.CodePage;
import org.evenmatch.score.Outcomes;
import org.jspecify.annotations.Nullable;

/**
 * Writes one task's pages into {@link ResultFile}s of bounded size, each followed by its {@link
 * MatchFile} if it gets one.
 */
public final class ResultWriter {
  private static final int MOST_FILE_BYTES = 8 << 20;
  private static final int SECTION_MEMBERS = 16_384;

  /** Members with longer ids than this fill a section sooner. */
  private static final int ID_BYTES = 64;

  /** The numbers of a tile's first members. */
  public record Corner(int row, int column) {}

  private final FileSink sink;
  private final Outcomes outcomes;
  private final long fileBytes;
  private final long countBytes;
  private final Histogram histogram;
  private final MatchFile matches;
  private final List<WrittenFiles.Content> contents = new ArrayList<>();
  private final ByteWriter file = new ByteWriter(1 << 16);
  private final ByteWriter pages = new ByteWriter(1 << 16);
  private final ColumnBuilder ids = new ColumnBuilder();
  private final IdentityHashMap<Column, Integer> firstMembers = new IdentityHashMap<>();
  private byte @Nullable [] copiedIds;
  private int pageCount;
  private long savedPairs;
  private double maxScore = Double.NEGATIVE_INFINITY;

  /** A writer that saves no match files. */
  public ResultWriter(FileSink sink, Outcomes outcomes, long memory) {
    this(sink, outcomes, Double.POSITIVE_INFINITY, memory);
  }

  /** Its buffers take about a quarter of a task's {@code memory}. */
  public ResultWriter(FileSink sink, Outcomes outcomes, double threshold, long memory) {
    this.matches = new MatchFile(outcomes, threshold);
    this.fileBytes = Math.min(MOST_FILE_BYTES, memory / 16);
    this.countBytes = memory / 8;
    this.sink = sink;
    this.outcomes = outcomes;
    this.histogram = new Histogram(outcomes);
  }

  /** Adds the members that the next pages are about, and returns the number of the first. */
  public int members(List<Column> lists) {
    makeRoom(SECTION_MEMBERS);
    int first = ids.rows();
    lists.forEach(this::append);
    return first;
  }

  /**
   * Returns the numbers of the first row and the first column for the next pages. Members that an
   * earlier tile of the section had are not added again, as long as rows come before columns.
   */
  public Corner tile(Column rows, Column columns) {
    makeRoom(firstMembers.containsKey(rows) ? 2 * SECTION_MEMBERS : SECTION_MEMBERS);
    int row = firstMembers.containsKey(rows) ? firstMembers.get(rows) : append(rows);
    int column = firstMembers.getOrDefault(columns, -1);
    return new Corner(row, column >= row ? column : append(columns));
  }

  public void page(PageShape shape, CodePage codes) {
    shape.writeTo(pages);
    codes.writeTo(pages);
    pageCount++;
    histogram.add(codes);
    double highest = outcomes.maxScore(codes);
    maxScore = Math.max(maxScore, highest);
    matches.add(new ResultFile.Page(shape, codes), highest);
    if (matches.countBytes() >= countBytes) {
      endFiles();
    } else if (pages.size() >= fileBytes / 2) {
      endSection();
    }
  }

  /** The pairs written so far. */
  public long pairs() {
    return histogram.pairs();
  }

  /** What the counts take beside the buffers. It is a few MiB at most. */
  public long histogramBytes() {
    return histogram.heapBytes();
  }

  public WrittenFiles finish() {
    return WrittenFiles.of(endFiles(), histogram, sink);
  }

  /** Begins a section with the members of a stored one. Such a writer takes no other members. */
  void copyMembers(ResultFile.Section section) {
    endSection();
    copiedIds = section.packedIds();
  }

  /** Saves what is left, and tells what each result file holds. */
  List<WrittenFiles.Content> endFiles() {
    endSection();
    endFile();
    return contents;
  }

  private void makeRoom(int mostMembers) {
    if (ids.rows() >= mostMembers || ids.byteSize() >= ID_BYTES * mostMembers) {
      endSection();
      ids.clear();
      firstMembers.clear();
    }
  }

  private int append(Column list) {
    int first = ids.rows();
    ids.addAll(list);
    firstMembers.put(list, first);
    return first;
  }

  private void endSection() {
    if (pageCount == 0) {
      return;
    }
    if (file.size() == 0) {
      file.writeVar(ResultFile.VERSION);
    }
    byte[] packed = copiedIds != null ? copiedIds : PackedIds.pack(ids.build());
    file.writeSized(packed, 0, packed.length);
    matches.endSection(packed);
    file.writeVar(pageCount);
    file.write(pages.array(), 0, pages.size());
    pages.truncate(0);
    pageCount = 0;
    if (file.size() >= fileBytes) {
      endFile();
    }
  }

  private void endFile() {
    if (file.size() == 0) {
      return;
    }
    sink.save(file);
    long pairs = pairs() - savedPairs;
    contents.add(
        new WrittenFiles.Content(pairs, maxScore, matches.endFile(pairs, file.size(), sink)));
    savedPairs = pairs();
    maxScore = Double.NEGATIVE_INFINITY;
    file.truncate(0);
  }
}
