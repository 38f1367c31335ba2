package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;

/** Decodes one {@link CodePage}, for the places whose outcomes are wanted. */
final class PageReader {
  private final ByteReader packed;
  private final long[] outcomes;
  private final boolean[] wanted;
  private final CodePage.RunVisitor visitor;
  private final ByteReader heads;
  private final ByteReader codes;

  /** The outcomes' indexes of the run that was read last, and of the one before. */
  private int last;

  private int beforeLast;

  /** The first column, the end and the outcome's index of each wanted run of a reference row. */
  private final IntArrayList wantedRuns = new IntArrayList();

  /** The exceptions of a row that are wanted or that cut a wanted run, and their outcomes. */
  private final BitSet marked = new BitSet();

  private int[] markedIndexes = new int[0];

  PageReader(CodePage page, boolean[] wanted, CodePage.RunVisitor visitor) {
    this.packed = new ByteReader(page.packed());
    this.outcomes = page.outcomes();
    this.wanted = wanted;
    this.visitor = visitor;
    heads = nextStream();
    codes = nextStream();
  }

  void scan() {
    if (packed.hasMore()) {
      scanRows();
      return;
    }
    for (int place = 0, end; heads.hasMore(); place = end) {
      end = place + readRun();
      if (wanted[last]) {
        visitor.accept(place, end, last);
      }
    }
  }

  /** Gives reference rows and exceptions as they are. A page that has none is scanned. */
  void scanInto(RowBits rows) {
    if (!packed.hasMore()) {
      scan();
      return;
    }
    int columns = packed.readVarInt();
    ByteReader repeats = nextStream();
    ExceptionReader exceptions = new ExceptionReader(packed, outcomes, columns);
    while (repeats.hasMore()) {
      for (int column = 0, end; column < columns; column = end) {
        end = column + readRun();
        rows.addToReference(column, end, last);
        exceptions.setReference(column, end, last);
      }
      for (int left = repeats.readVarInt(); left > 0; left--) {
        exceptions.nextRow();
        rows.addRow(exceptions);
      }
    }
  }

  /** The places of every outcome, wanted or not. */
  int[] count() {
    int[] counts = new int[wanted.length];
    if (!packed.hasMore()) {
      while (heads.hasMore()) {
        int length = readRun();
        counts[last] += length;
      }
      return counts;
    }
    int columns = packed.readVarInt();
    ByteReader repeats = nextStream();
    ExceptionReader exceptions = new ExceptionReader(packed, outcomes, columns);
    while (repeats.hasMore()) {
      int rows = repeats.readVarInt();
      for (int column = 0, end; column < columns; column = end) {
        end = column + readRun();
        exceptions.setReference(column, end, last);
        counts[last] += rows * (end - column);
      }
      for (; rows > 0; rows--) {
        exceptions.nextRow();
        exceptions.count();
      }
    }
    exceptions.addCounts(counts);
    return counts;
  }

  private void scanRows() {
    int columns = packed.readVarInt();
    ByteReader repeats = nextStream();
    ExceptionReader exceptions = new ExceptionReader(packed, outcomes, columns);
    markedIndexes = new int[columns];
    int[] classes = new int[wanted.length];
    Arrays.setAll(classes, index -> wanted[index] ? index : -1);
    for (int rowStart = 0; repeats.hasMore(); ) {
      readReference(columns, exceptions);
      for (int rows = repeats.readVarInt(); rows > 0; rows--, rowStart += columns) {
        exceptions.nextRow();
        if (visitor.firstNeeded() < rowStart + columns) {
          mark(exceptions, classes, columns);
          scanRow(rowStart, columns);
        }
      }
    }
  }

  /** The row's end is marked too. */
  private void mark(ExceptionReader exceptions, int[] classes, int columns) {
    marked.clear();
    marked.set(columns);
    for (int i = exceptions.find(classes) - 1; i >= 0; i--) {
      marked.set(exceptions.column(i));
      markedIndexes[exceptions.column(i)] = exceptions.index(i);
    }
  }

  /** Visits wanted exceptions, and wanted runs in the pieces that exceptions leave of them. */
  private void scanRow(int rowStart, int columns) {
    int[] runs = wantedRuns.elements();
    int run = 0;
    for (int from = 0; (from = Math.max(from, visitor.firstNeeded() - rowStart)) < columns; ) {
      int next = marked.nextSetBit(from);
      for (; run < wantedRuns.size() && runs[run] < next; run += 3) {
        int first = Math.max(from, runs[run]);
        int end = Math.min(next, runs[run + 1]);
        if (first < end) {
          visitor.accept(rowStart + first, rowStart + end, runs[run + 2]);
        }
        if (runs[run + 1] > next) {
          break;
        }
      }
      if (next < columns && wanted[markedIndexes[next]]) {
        visitor.accept(rowStart + next, rowStart + next + 1, markedIndexes[next]);
      }
      from = next + 1;
    }
  }

  private void readReference(int columns, ExceptionReader exceptions) {
    wantedRuns.clear();
    for (int column = 0, end; column < columns; column = end) {
      end = column + readRun();
      exceptions.setReference(column, end, last);
      if (wanted[last]) {
        wantedRuns.add(column);
        wantedRuns.add(end);
        wantedRuns.add(last);
      }
    }
  }

  /** Returns the next run's length. */
  private int readRun() {
    int head = heads.readVarInt();
    int index = (head & 1) == 0 ? beforeLast : codes.readVarInt();
    beforeLast = last;
    last = index;
    return (head >>> 1) + 1;
  }

  private ByteReader nextStream() {
    return new ByteReader(Compression.decompress(packed.readSized()));
  }
}
