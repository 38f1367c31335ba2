package org.evenmatch.dataset.write;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.record.RecordChunk;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files of a batch most of whose records later files displace, as when two tables both
 * count their ids from 1. It merges the chunks' runs a second time, if the batch has displaced
 * enough for that.
 */
public final class FileOverlaps {
  /**
   * Such a file.
   *
   * @param by one of the files that displace its records
   */
  public record Overlap(String file, int records, int displaced, String by) {}

  private static final int MOST_NAMES = 1000;

  private final RunSpool spool;

  // Of each file that has rows or deletions: how many came before it, and its name.
  private final IntArrayList starts = new IntArrayList();
  private final List<String> names = new ArrayList<>();
  private final BitSet harvested = new BitSet();
  private final BitSet renewing = new BitSet();

  /** Each chunk's first file. */
  private final IntArrayList firstFiles = new IntArrayList();

  /** A second run for each chunk that joins files. Its positions count files, and not rows. */
  private final Map<Integer, List<IndexFile>> joined = new ConcurrentHashMap<>();

  FileOverlaps(RunSpool spool) {
    this.spool = spool;
  }

  /** Starts a file after so many rows and deletions. */
  void begin(String name, int start) {
    if (starts.isEmpty() || starts.topInt() < start) {
      starts.add(start);
    }
    int file = starts.size() - 1;
    harvested.clear(file);
    renewing.clear(file);
    if (file < names.size()) {
      names.set(file, name);
    } else if (file < MOST_NAMES) {
      names.add(name);
    }
  }

  /**
   * Notes that the file in hand is harvested. It is meant to displace the records of a dump, and if
   * it {@code renews} a harvested record, those of other pages too.
   */
  void markHarvested(boolean renews) {
    int file = Math.max(0, starts.size() - 1);
    harvested.set(file);
    renewing.set(file, renews || renewing.get(file));
  }

  /** Notes the next chunk, which is part of one file. */
  void addChunk(int start) {
    firstFiles.add(fileAt(start));
  }

  /** Notes the next chunk, and returns the work on it that any thread may do. */
  Runnable addChunk(int start, RecordChunk chunk) {
    int number = firstFiles.size();
    addChunk(start);
    if (fileAt(start + chunk.rows() - 1) == firstFiles.topInt()) {
      return () -> {};
    }
    int[] positions = new int[chunk.rows()];
    Arrays.setAll(
        positions,
        row ->
            chunk.deletions().get(row)
                ? IndexFile.deletionPosition(fileAt(start + row))
                : IndexFile.rowPosition(fileAt(start + row)));
    return () ->
        joined.put(number, IndexWriter.write(chunk.ids(), positions, HashRange.ALL, spool));
  }

  private int fileAt(int entry) {
    int found = Arrays.binarySearch(starts.elements(), 0, starts.size(), entry);
    return found >= 0 ? found : -found - 2;
  }

  /**
   * The first such file, unless all of them together lose only one record.
   *
   * @param runs those of the chunks
   * @param displaced all the rows that the batch displaces, also within a file
   */
  @Nullable Overlap find(List<List<IndexFile>> runs, int deletions, int displaced) {
    int files = starts.size();
    int smallest = Integer.MAX_VALUE;
    for (int file = 1; file < files; file++) {
      smallest = Math.min(smallest, starts.getInt(file) - starts.getInt(file - 1));
    }
    if (displaced <= Math.max(1, (smallest - deletions) / 2) || renewing.nextClearBit(1) >= files) {
      return null;
    }
    List<List<IndexFile>> byFile = new ArrayList<>(runs);
    joined.forEach(byFile::set);
    Tally tally = new Tally(files);
    IndexMerge.run(spool, byFile, HashRange.ALL, tally);
    int[] most =
        IntStream.range(0, files)
            .filter(file -> tally.displaced[file] > tally.records[file] / 2)
            .toArray();
    if (most.length == 0 || (most.length == 1 && tally.displaced[most[0]] == 1)) {
      return null;
    }
    int file = most[0];
    return new Overlap(
        name(file), tally.records[file], tally.displaced[file], name(tally.by[file]));
  }

  private String name(int file) {
    return file < names.size() ? names.get(file) : "file " + (file + 1) + " of the load";
  }

  /** Counts each file's different ids, and those that a later file has too. */
  private final class Tally implements IndexMerge.Visitor {
    final int[] records;
    final int[] displaced;
    final int[] by;

    /** The file of the id's entry before this one, if that was a row. */
    private int before = -1;

    Tally(int files) {
      records = new int[files];
      displaced = new int[files];
      by = new int[files];
    }

    @Override
    public void entry(IdHash id, int run, int position, boolean latest) {
      int file = joined.containsKey(run) ? position / 2 : firstFiles.getInt(run);
      boolean isRow = position < 0 || IndexFile.holdsRow(position);
      if (isRow && file != before) {
        records[file]++;
        if (before >= 0 && !(harvested.get(before) ? renewing : harvested).get(file)) {
          displaced[before]++;
          by[before] = file;
        }
      }
      before = isRow && !latest ? file : -1;
    }
  }
}
