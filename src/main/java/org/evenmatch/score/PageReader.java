package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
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

  /** The outcome's index in each column of the reference row, and the place where a row begins. */
  private int[] reference = new int[0];

  private int rowStart;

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
      scanRows(packed.readVarInt(), nextStream(), new ExceptionReader(packed, outcomes));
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
    ExceptionReader exceptions = new ExceptionReader(packed, outcomes);
    while (repeats.hasMore()) {
      for (int column = 0, end; column < columns; column = end) {
        end = column + readRun();
        rows.addToReference(column, end, last);
      }
      for (int left = repeats.readVarInt(); left > 0; left--) {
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
    reference = new int[packed.readVarInt()];
    ByteReader repeats = nextStream();
    ExceptionReader exceptions = new ExceptionReader(packed, outcomes);
    while (repeats.hasMore()) {
      int rows = repeats.readVarInt();
      for (int column = 0, end; column < reference.length; column = end) {
        end = column + readRun();
        Arrays.fill(reference, column, end, last);
        counts[last] += rows * (end - column);
      }
      for (; rows > 0; rows--, rowStart += reference.length) {
        for (; exceptions.place() < rowStart + reference.length; exceptions.advance()) {
          int replaced = reference[exceptions.place() - rowStart];
          counts[replaced]--;
          counts[exceptions.index(replaced)]++;
        }
      }
    }
    return counts;
  }

  private void scanRows(int columns, ByteReader repeats, ExceptionReader exceptions) {
    reference = new int[columns];
    while (repeats.hasMore()) {
      readReference(columns);
      int[] runs = wantedRuns.elements();
      for (int rows = repeats.readVarInt(); rows > 0; rows--, rowStart += columns) {
        for (int at = 0; at < wantedRuns.size(); at += 3) {
          scanTo(exceptions, rowStart + runs[at]);
          scanRun(exceptions, rowStart + runs[at], rowStart + runs[at + 1], runs[at + 2]);
        }
        scanTo(exceptions, rowStart + columns);
      }
    }
  }

  /** Visits a wanted run, in the pieces that its exceptions leave. */
  private void scanRun(ExceptionReader exceptions, int first, int end, int index) {
    int from = skip(exceptions, first);
    while (exceptions.place() < end) {
      int place = exceptions.place();
      if (from < place) {
        visitor.accept(from, place, index);
      }
      visit(exceptions);
      from = skip(exceptions, place + 1);
    }
    if (from < end) {
      visitor.accept(from, end, index);
    }
  }

  /** Returns the first needed place from {@code from} on, and passes all exceptions before it. */
  private int skip(ExceptionReader exceptions, int from) {
    int needed = visitor.firstNeeded();
    if (needed <= from) {
      return from;
    }
    exceptions.skipTo(needed);
    return needed;
  }

  private void scanTo(ExceptionReader exceptions, int end) {
    while (exceptions.place() < end) {
      visit(exceptions);
    }
  }

  private void visit(ExceptionReader exceptions) {
    int index = exceptions.index(reference[exceptions.place() - rowStart]);
    if (wanted[index]) {
      visitor.accept(exceptions.place(), exceptions.place() + 1, index);
    }
    exceptions.advance();
  }

  private void readReference(int columns) {
    wantedRuns.clear();
    for (int column = 0, end; column < columns; column = end) {
      end = column + readRun();
      Arrays.fill(reference, column, end, last);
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
