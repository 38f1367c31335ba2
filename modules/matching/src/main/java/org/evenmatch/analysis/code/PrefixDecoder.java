package org.evenmatch.analysis.code;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;

/**
 * Reads texts of a {@link PrefixCode}. Each look-up waits for the one before, so it works on
 * several lanes of texts at once, whose look-ups overlap.
 */
public final class PrefixDecoder {
  public static final int LANES = 4;

  /** The code needs this many bytes after it. */
  public static final int OVERRUN = Long.BYTES;

  /** So many look-ups never use more than one word's bits. */
  private static final int STEP = 56 / PrefixCode.MOST_BITS;

  private static final int STEPS_PER_ROUND = 64;

  /** What a lane may write in a round, and the bytes that a reader may take beyond its text. */
  private static final int ROUND_BYTES = STEPS_PER_ROUND * STEP * Integer.BYTES + 2 * Long.BYTES;

  private final DecodingTable table;
  private final Lane[] lanes = new Lane[LANES];

  /** Each lane has a part of it that grows by itself, as one text may have megabytes. */
  private byte[] text = new byte[2 * LANES * ROUND_BYTES];

  private static final class Lane {
    long position;
    long end;
    int lastStep;
    int textStart;
    int textEnd;

    /** The next bits, under a one whose place will tell how many were used. */
    long bits(byte[] code) {
      return (ByteReader.longAt(code, (int) (position >>> 3)) >>> (position & 7)) | Long.MIN_VALUE;
    }

    void advance(long unused, int step, int newTextEnd) {
      if (position < end) {
        // After an end, the next text starts at the next byte. A branch would be mispredicted.
        int ended = DecodingTable.ended(step);
        position = (position + Long.numberOfLeadingZeros(unused) + (ended & 7)) & ~(ended & 7);
        lastStep = step | (DecodingTable.FIRST_STEP & ended);
        textEnd = newTextEnd;
      }
    }
  }

  public PrefixDecoder(PrefixCode code) {
    table = code.lookUp();
    Arrays.setAll(lanes, _ -> new Lane());
    for (int lane = 0; lane < LANES; lane++) {
      lanes[lane].textStart = text.length / LANES * lane;
    }
  }

  /** Decodes one text that follows so many bits. Without an end, some stray bytes follow it. */
  public static byte[] decodeOne(PrefixCode code, byte[] bytes, int from, int to, int skippedBits) {
    DecodingTable table = code.lookUp();
    ByteWriter text = new ByteWriter(64);
    int step = DecodingTable.FIRST_STEP;
    for (long at = 8L * from + skippedBits; at < 8L * to && DecodingTable.ended(step) == 0; ) {
      int index =
          DecodingTable.index(step, ByteReader.paddedLongAt(bytes, (int) (at >>> 3)) >>> (at & 7));
      step = table.steps[index];
      at += DecodingTable.usedBits(step);
      text.truncate(put(table.found[index], text.room(3 * Long.BYTES), text.size()));
    }
    return text.array();
  }

  /** Decodes the texts from each bound up to the next, as one lane each. */
  public void decode(byte[] code, int[] bounds) {
    for (int lane = 0; lane < LANES; lane++) {
      lanes[lane].position = 8L * bounds[lane];
      lanes[lane].end = 8L * bounds[lane + 1];
      lanes[lane].lastStep = DecodingTable.FIRST_STEP;
      lanes[lane].textEnd = start(lane);
    }
    while (hasMore()) {
      makeRoom();
      for (int step = 0; step < STEPS_PER_ROUND && hasMore(); step++) {
        step(code);
      }
    }
  }

  /** Holds each lane's texts end to end, and at least eight more bytes. */
  public byte[] text() {
    return text;
  }

  public int start(int lane) {
    return lanes[lane].textStart;
  }

  public int end(int lane) {
    return lanes[lane].textEnd;
  }

  private boolean hasMore() {
    return lanes[0].position < lanes[0].end
        || lanes[1].position < lanes[1].end
        || lanes[2].position < lanes[2].end
        || lanes[3].position < lanes[3].end;
  }

  private void makeRoom() {
    for (int lane = 0; lane < LANES; lane++) {
      int limit = lane + 1 < LANES ? start(lane + 1) : text.length;
      if (end(lane) + ROUND_BYTES > limit) {
        int more = (limit - start(lane)) / 2;
        byte[] grown = Arrays.copyOf(text, Math.addExact(text.length, more));
        System.arraycopy(text, limit, grown, limit + more, text.length - limit);
        text = grown;
        for (int later = lane + 1; later < LANES; later++) {
          lanes[later].textStart += more;
          lanes[later].textEnd += more;
        }
      }
    }
  }

  private void step(byte[] code) {
    char[] steps = table.steps;
    int[] found = table.found;
    byte[] target = text;
    long a = lanes[0].bits(code);
    long b = lanes[1].bits(code);
    long c = lanes[2].bits(code);
    long d = lanes[3].bits(code);
    int w = lanes[0].lastStep;
    int x = lanes[1].lastStep;
    int y = lanes[2].lastStep;
    int z = lanes[3].lastStep;
    int p = lanes[0].textEnd;
    int q = lanes[1].textEnd;
    int r = lanes[2].textEnd;
    int s = lanes[3].textEnd;
    for (int i = 0; i < STEP; i++) {
      int index = DecodingTable.index(w, a) & (steps.length - 1);
      w = steps[index];
      a >>>= w;
      p = put(found[index], target, p);
      index = DecodingTable.index(x, b) & (steps.length - 1);
      x = steps[index];
      b >>>= x;
      q = put(found[index], target, q);
      index = DecodingTable.index(y, c) & (steps.length - 1);
      y = steps[index];
      c >>>= y;
      r = put(found[index], target, r);
      index = DecodingTable.index(z, d) & (steps.length - 1);
      z = steps[index];
      d >>>= z;
      s = put(found[index], target, s);
    }
    lanes[0].advance(a, w, p);
    lanes[1].advance(b, x, q);
    lanes[2].advance(c, y, r);
    lanes[3].advance(d, z, s);
  }

  private static int put(int found, byte[] target, int size) {
    ByteWriter.setInt(target, size, found);
    return size + DecodingTable.count(found);
  }
}
