package org.evenmatch.analysis.code;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Huffman;

/**
 * A Huffman code for two bytes at a time. It is a little longer than a {@link PrefixCode}, but
 * several times as fast on long texts: it needs no context, and its tables stay in the cache. A
 * pair without a code follows an escape, so any text can be written.
 *
 * <pre>
 * coded := quarterWords start start start bits      a word is four bytes
 * </pre>
 *
 * The text is padded with zeros to four equal quarters, which are decoded side by side. The starts
 * are those of the last three, in bits.
 */
public final class PairCode {
  /** A text needs so many spare bytes after it. */
  static final int PADDING = 16;

  private static final int PAIRS = 1 << 16;
  private static final int ESCAPE = PAIRS;
  private static final int MOST_BITS = 12;
  private static final int MOST_CODES = 1800;

  /** The escape has at least this share of the weight, so it is short enough to share an int. */
  private static final int ESCAPE_SHARE = 64;

  private static final int LENGTH_BITS = 5;
  private static final int LENGTH = (1 << LENGTH_BITS) - 1;
  private static final int PAIR_SHIFT = 8;

  /** By pair: its bits, above their number. */
  private final int[] codes = new int[PAIRS];

  /** By the next bits: how many to use, above that the pair, and the sign if it is escaped. */
  private final int[] found = new int[1 << MOST_BITS];

  private final int escapeBits;

  /** A packed model, and the bytes in which it writes the counted texts. */
  public record Trained(byte[] model, double bytes) {}

  /** Counts the pairs of sampled texts. */
  public static final class Counts {
    private final long[] counts = new long[PAIRS];

    public void add(byte[] text, int from, int to) {
      for (int at = from; at + 1 < to; at += 2) {
        counts[(text[at] & 0xFF) | (text[at + 1] & 0xFF) << 8]++;
      }
    }

    public byte[] pack() {
      ByteWriter out = new ByteWriter();
      Arrays.stream(counts).forEach(out::writeVar);
      return Compression.compress(out);
    }

    public void addPacked(byte[] packed) {
      ByteReader in = new ByteReader(Compression.decompress(packed));
      Arrays.setAll(counts, pair -> counts[pair] + in.readVar());
    }

    public Trained train() {
      long[] seen = Arrays.stream(counts).filter(count -> count > 0).sorted().toArray();
      long rare = seen.length > MOST_CODES ? seen[seen.length - 1 - MOST_CODES] : 1;
      long[] weights = new long[PAIRS + 1];
      for (int pair = 0; pair < PAIRS; pair++) {
        weights[counts[pair] > rare ? pair : ESCAPE] += counts[pair];
      }
      weights[ESCAPE] = Math.max(weights[ESCAPE], 1 + Arrays.stream(seen).sum() / ESCAPE_SHARE);
      byte[] lengths = Huffman.lengths(weights, MOST_BITS);
      double bits = 0;
      for (int pair = 0; pair < PAIRS; pair++) {
        bits += counts[pair] * (lengths[pair] > 0 ? lengths[pair] : lengths[ESCAPE] + 16.0);
      }
      return new Trained(Compression.compress(lengths, 0, lengths.length), bits / Byte.SIZE);
    }
  }

  public PairCode(byte[] model) {
    byte[] lengths = Compression.decompress(model);
    int[] plain = Huffman.codes(lengths);
    escapeBits = lengths[ESCAPE];
    fill(plain[ESCAPE], escapeBits, Integer.MIN_VALUE | escapeBits + Character.SIZE);
    for (int pair = 0; pair < PAIRS; pair++) {
      if (lengths[pair] > 0) {
        codes[pair] = plain[pair] << LENGTH_BITS | lengths[pair];
        fill(plain[pair], lengths[pair], pair << PAIR_SHIFT | lengths[pair]);
      } else {
        codes[pair] =
            (pair << escapeBits | plain[ESCAPE]) << LENGTH_BITS | escapeBits + Character.SIZE;
      }
    }
  }

  private void fill(int bits, int length, int value) {
    for (int index = bits; index < found.length; index += 1 << length) {
      found[index] = value;
    }
  }

  /** Appends the code of a text. It writes zeros into the text's {@link #PADDING}. */
  public void write(byte[] text, int from, int to, ByteWriter scratch, ByteWriter out) {
    ByteWriter.setLong(text, to, 0);
    ByteWriter.setLong(text, to + Long.BYTES, 0);
    int words = Math.ceilDiv(to - from, PADDING);
    out.writeVar(words);
    scratch.truncate(0);
    byte[] target = scratch.room(2 * PADDING * words + Long.BYTES);
    int[] table = codes;
    int size = 0;
    long waiting = 0;
    int bits = 0;
    for (int quarter = 0, at = from; quarter < 4; quarter++) {
      if (quarter > 0) {
        out.writeVar(8L * size + bits);
      }
      for (int end = at + Integer.BYTES * words; at < end; at += Integer.BYTES) {
        int word = (int) ByteReader.longAt(text, at);
        int first = table[word & (table.length - 1)];
        int second = table[(word >>> 16) & (table.length - 1)];
        waiting |=
            ((long) (second >>> LENGTH_BITS) << (first & LENGTH) | first >>> LENGTH_BITS) << bits;
        bits += (first & LENGTH) + (second & LENGTH);
        ByteWriter.setLong(target, size, waiting);
        size += bits >>> 3;
        waiting >>>= bits & 56;
        bits &= 7;
      }
    }
    out.write(target, 0, size + ((bits + 7) >>> 3));
  }

  /** Appends the text that is coded from a reader's position to its end, with its padding. */
  public void read(ByteReader in, ByteWriter text) {
    int quarter = Integer.BYTES * in.readVarInt();
    long b = in.readVar();
    long c = in.readVar();
    long d = in.readVar();
    byte[] code = in.array();
    long a = 8L * in.position();
    if (code.length - in.end() < Long.BYTES) {
      code = Arrays.copyOfRange(code, in.position(), in.end() + Long.BYTES);
      a = 0;
    }
    b += a;
    c += a;
    d += a;
    byte[] target = text.room(4 * quarter);
    int end = text.size() + quarter;
    for (int at = text.size(); at < end; at += Integer.BYTES) {
      a = readWord(code, a, target, at);
      b = readWord(code, b, target, at + quarter);
      c = readWord(code, c, target, at + 2 * quarter);
      d = readWord(code, d, target, at + 3 * quarter);
    }
    text.truncate(end + 3 * quarter);
  }

  /** Decodes two pairs without a branch, and returns the position of the next bit. */
  private long readWord(byte[] code, long position, byte[] target, int at) {
    int[] table = found;
    long bits = ByteReader.longAt(code, (int) (position >>> 3)) >>> (position & 7);
    int first = table[(int) bits & (table.length - 1)];
    long rest = bits >>> first;
    int second = table[(int) rest & (table.length - 1)];
    ByteWriter.setInt(target, at, (char) pair(first, bits) | pair(second, rest) << 16);
    return position + ((first + second) & 0xFF);
  }

  private int pair(int step, long bits) {
    return step >>> PAIR_SHIFT | ((int) bits >>> escapeBits & step >> 31);
  }
}
