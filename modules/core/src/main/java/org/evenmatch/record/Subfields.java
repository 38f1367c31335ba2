package org.evenmatch.record;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteSearch;

/** Finds texts at the starts of a row's subfields, in the head of a page of {@link TagStreams}. */
final class Subfields {
  /** No shorter text is looked for. */
  static final int LEAST_BYTES = 3;

  /** A row's further subfields are passed over, which bounds each search. */
  private static final int MOST_IN_ROW = Long.SIZE - 1;

  private final MarcMarks marks = new MarcMarks(true);
  private byte[] head = {};
  private int[] firsts = {};
  private int count;

  // By subfield.
  private int[] starts = {};
  private byte[] hashes = {};
  private byte[] streams = {};

  private int found;

  /** Turns to a page, whose head may be empty. */
  void open(byte[] content, int rows) {
    head = content;
    firsts = new int[rows + 1];
    count = 0;
    if (content.length > 0) {
      TagStreams.Head list = TagStreams.Head.of(content, rows);
      int[] places = marks.find(content, content.length);
      int[] next = marks.firsts(list.cursors());
      for (int row = 0; row < rows; row++) {
        addRow(list, places, next);
        firsts[row + 1] = count;
      }
    }
  }

  private void addRow(TagStreams.Head list, int[] places, int[] next) {
    int limit = count + MOST_IN_ROW;
    if (limit + Long.BYTES >= starts.length) {
      starts = Arrays.copyOf(starts, 2 * limit);
      hashes = Arrays.copyOf(hashes, 2 * limit);
      streams = Arrays.copyOf(streams, 2 * limit);
    }
    for (int stream; (stream = list.order().readVarInt()) != 0; ) {
      if (stream <= list.cited()) {
        next[stream] = addField(stream, places, next[stream], limit);
      }
    }
  }

  /** Returns the number of the next field's first mark. */
  private int addField(int stream, int[] places, int first, int limit) {
    int next = first;
    for (; head[places[next]] != MarcMarks.TERMINATOR; next++) {
      starts[count] = places[next] + 2;
      hashes[count] = (byte) hash(head, starts[count]);
      streams[count] = (byte) stream;
      count = Math.min(count + 1, limit);
    }
    return next + 1;
  }

  /**
   * How many of a text's first bytes start one of a row's subfields, or 0.
   *
   * @param floors by stream, the least start that counts
   */
  int longest(int row, byte[] text, int from, int to, int[] floors) {
    int best = 0;
    for (long left = candidates(row, hash(text, from)); left != 0; left &= left - 1) {
      int at = firsts[row] + Long.numberOfTrailingZeros(left);
      if (starts[at] >= floors[streams[at]]) {
        int start = Math.min(starts[at], head.length);
        int same = Arrays.mismatch(text, from, to, head, start, head.length);
        if (same < 0 || same == to - from) {
          found = at;
          return to - from;
        }
        if (same > best) {
          found = at;
          best = same;
        }
      }
    }
    return best;
  }

  /** A bit for each of a row's subfields that has this hash. */
  private long candidates(int row, int hash) {
    int size = firsts[row + 1] - firsts[row];
    long all = 0;
    for (int at = 0; at < size; at += Long.BYTES) {
      all |= ByteSearch.matchBits(ByteReader.longAt(hashes, firsts[row] + at), hash) << at;
    }
    return all & ((1L << size) - 1);
  }

  /** Seven bits from a text's start. */
  private static int hash(byte[] text, int from) {
    int start =
        (int) ByteReader.paddedLongAt(text, from) << (Integer.SIZE - Byte.SIZE * LEAST_BYTES);
    return (start * 0x9E3779B1) >>> 25;
  }

  /** Where the last search found its bytes. */
  int start() {
    return starts[found];
  }

  int stream() {
    return streams[found];
  }
}
