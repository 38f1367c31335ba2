package org.evenmatch.analysis.code;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Huffman;
import org.jspecify.annotations.Nullable;

/**
 * A prefix code by context: each byte has a Huffman code that depends on the byte before it, or on
 * the two before it where that pays most. A byte without one follows an escape, so any text can be
 * written. Bits go lowest first.
 *
 * <p>The bytes from 0xF8 on never occur in UTF-8. This class uses three, and {@code BodyCodec}
 * three.
 */
public final class PrefixCode {
  public static final int LEAST_MARK = 0xF8;

  /** Stands before a text. After the text it is padding, and takes no bits. */
  static final int START = 0xFC;

  static final int ESCAPE = 0xFD;

  /** Ends a text. A decoder stops there. */
  public static final int END = 0xFF;

  /** With more, texts get no shorter, and the decoder's table outgrows the processor's cache. */
  static final int MOST_BITS = 8;

  private static final long PADDING = 0xFCFCFCFCFCFCFCFCL;

  /** Where a text starts, after {@link #begin}. */
  public static final int TEXT = 2;

  /** Four codes are joined in an int, above the five bits in which their lengths are left. */
  private static final int MOST_JOINED_BITS = 27;

  private static final int LENGTH = 0xFF;

  /** The codes of one byte have so many places, one for each context. */
  private static final int PLACES = 512;

  /**
   * What defines a code. Contexts 0 to 255 are the previous byte, and the others are pairs.
   *
   * @param pairs up to 256 {@link #pair}s of previous bytes that are contexts of their own
   * @param lengths by context and byte, the length of its code, or 0 if it has none
   */
  public record Model(int[] pairs, byte[] lengths) {
    public static Model unpack(byte[] packed) {
      ByteReader in = new ByteReader(Compression.decompress(packed));
      int[] pairs = new int[in.readVarInt()];
      Arrays.setAll(pairs, _ -> in.readVarInt());
      return new Model(pairs, in.readSized());
    }

    public byte[] pack() {
      ByteWriter out = new ByteWriter();
      out.writeVar(pairs.length);
      Arrays.stream(pairs).forEach(out::writeVar);
      out.writeSized(lengths, 0, lengths.length);
      return Compression.compress(out);
    }

    int contexts() {
      return 256 + pairs.length;
    }

    public int length(int context, int symbol) {
      return lengths[context << 8 | symbol];
    }
  }

  private final Model model;

  /**
   * By the {@link #pair} of previous bytes: how far its context's place is from the last byte's.
   */
  private final char[] moves = new char[1 << 16];

  /**
   * By byte, plus one to keep the moves positive, and place: the bits at the top, and their number
   * at the bottom.
   */
  private final int[] codes = new int[256 * PLACES];

  private volatile @Nullable DecodingTable lookUp;

  public PrefixCode(Model model) {
    this.model = model;
    Arrays.fill(moves, (char) PLACES);
    for (int context = 256; context < model.contexts(); context++) {
      int pair = model.pairs[context - 256];
      moves[pair] = (char) (PLACES + place(context) - place(pair >>> 8));
    }
    for (int context = 0; context < model.contexts(); context++) {
      assignCodes(context);
    }
  }

  /** Two adjacent bytes, as they are read from memory. */
  static int pair(int previous, int symbol) {
    return symbol << 8 | previous;
  }

  /** Starts a text for {@link #write}. */
  public static void begin(ByteWriter text) {
    text.truncate(0);
    text.writeLong(PADDING);
    text.truncate(TEXT);
  }

  /** Appends the code of a text, after so many zero bits, and fills its last byte with zeros. */
  public void write(ByteWriter text, int freeBits, ByteWriter out) {
    int end = text.size();
    byte[] symbols = text.room(2 * Long.BYTES);
    ByteWriter.setLong(symbols, end, PADDING);
    int at = out.size();
    byte[] target = out.room(2 * end + 32);
    char[] moveOf = moves;
    int last = moveOf.length - 1;
    int[] table = codes;
    long waiting = 0;
    int bits = freeBits;
    for (int next = TEXT; next < end; next += 8) {
      // The compiler would not unroll these. A shift uses only the low bits of its distance.
      long word = ByteReader.longAt(symbols, next - 2);
      int p = (int) (word >>> 8) & last;
      int a = code(moveOf, table, (int) word & last, p);
      int q = (int) (word >>> 16) & last;
      int b = code(moveOf, table, p, q);
      p = (int) (word >>> 24) & last;
      int c = code(moveOf, table, q, p);
      q = (int) (word >>> 32) & last;
      int d = code(moveOf, table, p, q);
      int low = join(a, b, c, d);
      int lowSum = (a + b + c + d) & LENGTH;
      word = ByteReader.longAt(symbols, next);
      p = (int) (word >>> 24) & last;
      a = code(moveOf, table, q, p);
      q = (int) (word >>> 32) & last;
      b = code(moveOf, table, p, q);
      p = (int) (word >>> 40) & last;
      c = code(moveOf, table, q, p);
      d = code(moveOf, table, p, (int) (word >>> 48));
      int high = join(a, b, c, d);
      int highSum = (a + b + c + d) & LENGTH;
      if (((MOST_JOINED_BITS - lowSum) | (MOST_JOINED_BITS - highSum)) >= 0) {
        waiting |= ((long) (high >>> -highSum) << lowSum | low >>> -lowSum) << bits;
        bits += lowSum + highSum;
        ByteWriter.setLong(target, at, waiting);
        at += bits >>> 3;
        waiting >>>= bits & 56;
        bits &= 7;
      } else {
        long position = writeSingly(symbols, next, target, 8L * at + bits, waiting);
        at = (int) (position >>> 3);
        bits = (int) position & 7;
        waiting = target[at] & 0xFF;
      }
    }
    out.truncate(at + ((bits + 7) >>> 3));
  }

  /** The code of a pair's second byte, after the pair that ends with its first. */
  private static int code(char[] moves, int[] codes, int before, int pair) {
    return codes[(2 * pair + moves[before]) & (codes.length - 1)];
  }

  private static int join(int a, int b, int c, int d) {
    return ((a >>> b | b) >>> c | c) >>> d | d;
  }

  /** The contexts of one byte have the even places, and those of two the odd ones. */
  private static int place(int context) {
    return (context & 0xFF) << 1 | context >>> 8;
  }

  /** Writes eight bytes whose codes are long. It takes and returns a position in bits. */
  private long writeSingly(byte[] symbols, int first, byte[] target, long start, long begun) {
    long position = start;
    long waiting = begun;
    for (int at = first; at < first + 8; at++) {
      long word = ByteReader.longAt(symbols, at - 2);
      int code = code(moves, codes, (char) word, (char) (word >>> 8));
      int bits = (int) position & 7;
      waiting |= (long) (code >>> -code) << bits;
      ByteWriter.setLong(target, (int) (position >>> 3), waiting);
      position += code & LENGTH;
      waiting >>>= (bits + (code & LENGTH)) & 56;
    }
    return position;
  }

  /** The table for a {@link PrefixDecoder}. */
  DecodingTable lookUp() {
    DecodingTable table = lookUp;
    if (table == null) {
      table = new DecodingTable(this);
      lookUp = table;
    }
    return table;
  }

  public Model model() {
    return model;
  }

  int context(int older, int previous) {
    int place = place(previous) + moves[pair(older, previous)] - PLACES;
    return place >>> 1 | (place & 1) << 8;
  }

  /** The bits of a byte that has a code in this context. */
  int bits(int context, int symbol) {
    return codes[index(context, symbol)] >>> -model.length(context, symbol);
  }

  private static int index(int context, int symbol) {
    return ((symbol + 1) & 0xFF) * PLACES + place(context);
  }

  private void assignCodes(int context) {
    byte[] lengths = new byte[256];
    for (int symbol = 0; symbol < 256; symbol++) {
      lengths[symbol] = (byte) model.length(context, symbol);
    }
    int[] plain = Huffman.codes(lengths);
    for (int symbol = 0; symbol < 256; symbol++) {
      if (lengths[symbol] > 0) {
        codes[index(context, symbol)] = plain[symbol] << -lengths[symbol] | lengths[symbol];
      }
    }
    int escape = codes[index(context, ESCAPE)];
    for (int symbol = 0; symbol < 256; symbol++) {
      if (model.length(context, symbol) == 0 && symbol != ESCAPE && symbol != START) {
        codes[index(context, symbol)] =
            symbol << 24 | (escape & ~LENGTH) >>> 8 | ((escape & LENGTH) + 8);
      }
    }
  }
}
