package org.evenmatch.job;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.charset.StandardCharsets;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/**
 * Gives the result of {@link UnicodeFold#fold} by table look-ups on UTF-8 where it can. ASCII text
 * goes eight bytes at a time, and never loads ICU.
 */
final class Fold implements Normalizer {
  private static final long TOP_BITS = 0x8080808080808080L;

  /** By a first byte's upper half, two bits for the bytes of its character. Four count as none. */
  private static final int WIDTHS = 0x3A005555;

  /** The flag of a short piece that is a space. The two lowest bits are the piece's length. */
  private static final int SPACE = 8;

  /** By character, a piece of up to three bytes above its flags. Threads fill it alike. */
  private static final int[] SHORT_PIECES = new int[Character.MAX_VALUE + 1];

  // For each byte of the column in hand: what it folds to if it is ASCII, and 0x80 if it is dropped.
  private byte[] mapped = {};
  private byte[] dropped = {};

  @Override
  public void apply(byte[] utf8, int offset, int length, FieldBuilder out) {
    foldAnyScript(utf8, offset, offset, offset + length, out.bytes().size(), out.bytes());
    out.endValue();
  }

  @Override
  public Column applyToAll(Column input) {
    map(input);
    int[] starts = new int[input.values() + 1];
    ByteWriter out = new ByteWriter(input.byteSize() + 4 * Long.BYTES);
    for (int value = 0; value < input.values(); value++) {
      fold(input.bytes(), input.start(value), input.start(value + 1), out);
      starts[value + 1] = out.size();
    }
    return Normalizer.withValues(input, starts, out.array());
  }

  /** Its loops are plain enough for the compiler to turn into vector code. */
  private void map(Column input) {
    int size = input.byteSize();
    mapped = ByteArrays.grow(mapped, size + Long.BYTES, 0);
    dropped = ByteArrays.grow(dropped, size + Long.BYTES, 0);
    markSeparators(input.bytes(), mapped, size);
    System.arraycopy(mapped, 0, dropped, 1, size);
    for (int value = 0; value < input.values(); value++) {
      dropped[input.start(value)] = -1;
    }
    markRepeats(mapped, dropped, size);
    mapLetters(input.bytes(), mapped, size);
  }

  /** Sets the top bit for the ASCII that is neither a letter nor a digit. */
  private static void markSeparators(byte[] utf8, byte[] marks, int size) {
    for (int at = 0; at < size; at++) {
      int small = utf8[at] | ' ';
      marks[at] = (byte) (((small - 'a') | ('z' - small)) & ((utf8[at] - '0') | ('9' - utf8[at])) & ~utf8[at]);
    }
  }

  private static void markRepeats(byte[] marks, byte[] marksBefore, int size) {
    for (int at = 0; at < size; at++) {
      marksBefore[at] = (byte) (marksBefore[at] & marks[at] & Byte.MIN_VALUE);
    }
  }

  /** Digits and small letters have the space's bit already. */
  private static void mapLetters(byte[] utf8, byte[] marks, int size) {
    for (int at = 0; at < size; at++) {
      marks[at] = (byte) ((utf8[at] & ~(marks[at] >> 7)) | ' ');
    }
  }

  private void fold(byte[] utf8, int from, int to, ByteWriter out) {
    int start = out.size();
    byte[] target = out.room(to - from + Long.BYTES);
    int size = start;
    for (int at = from; at < to; at += Long.BYTES) {
      long inside = TOP_BITS >>> (8 * Math.max(0, at + Long.BYTES - to));
      long word = ByteReader.longAt(mapped, at);
      if ((word & inside) != 0) {
        out.truncate(size);
        foldAnyScript(utf8, from, at, to, start, out);
        return;
      }
      long repeated = ByteReader.longAt(dropped, at) & inside;
      ByteWriter.setLong(target, size, without(word, repeated));
      size += Long.bitCount(inside ^ repeated);
    }
    out.truncate(size > start && target[size - 1] == ' ' ? size - 1 : size);
  }

  /** Goes on at {@code next}, a character at a time, with no branch for its width or its kind. */
  private static void foldAnyScript(
      byte[] utf8, int from, int next, int to, int start, ByteWriter out) {
    int size = out.size();
    byte[] target = out.room(3 * (to - next) / 2 + Long.BYTES);
    int afterSpace = size == start || target[size - 1] == ' ' ? SPACE : 0;
    for (int at = next; at < to; ) {
      int word = (int) ByteReader.paddedLongAt(utf8, at);
      int width = (WIDTHS >>> ((word >>> 3) & 30)) & 3;
      int bits = (word & 0x7F) << 12 | ((word >>> 2) & 0xFC0) | ((word >>> 16) & 0x3F);
      char character =
          (char) ((bits >>> (18 - 6 * width)) & ~((width << 11) & 0x1000 & (width - 3)));
      int piece = SHORT_PIECES[character];
      at += width;
      if (piece == 0 || width == 0 || at > to) {
        byte[] bytes = width == 0 || at > to ? null : piece(character);
        if (bytes == null) {
          String text = new String(utf8, from, to - from, StandardCharsets.UTF_8);
          out.truncate(start);
          out.write(UnicodeFold.fold(text).getBytes(StandardCharsets.UTF_8));
          return;
        }
        out.truncate(size);
        target = out.room(bytes.length + 3 * (to - at) / 2 + Long.BYTES);
        for (byte one : bytes) {
          target[size] = one;
          size += one == ' ' && afterSpace != 0 ? 0 : 1;
          afterSpace = one == ' ' ? SPACE : 0;
        }
        continue;
      }
      ByteWriter.setInt(target, size, piece >>> 8);
      size += (piece & 3) - ((piece & afterSpace) >>> 3);
      afterSpace = piece & SPACE;
    }
    out.truncate(size > start && afterSpace != 0 ? size - 1 : size);
  }

  /** Gives {@link UnicodeFold#piece}, and notes it if it is one space or a short run of letters. */
  private static byte @Nullable [] piece(char character) {
    byte[] piece =
        character < 0x80
            ? new byte[] {
              Character.isLetterOrDigit(character) ? (byte) (character | ' ') : (byte) ' '
            }
            : UnicodeFold.piece(character);
    if (piece != null && piece.length > 0 && piece.length <= 3) {
      boolean hasSpace = piece[0] == ' ' || piece[piece.length - 1] == ' ';
      if (!hasSpace || piece.length == 1) {
        int bytes = (int) ByteReader.paddedLongAt(piece, 0);
        SHORT_PIECES[character] = bytes << 8 | (hasSpace ? SPACE : 0) | piece.length;
      }
    }
    return piece;
  }

  /** Closes up the bytes whose top bits are marked. One of them takes no branch. */
  private static long without(long word, long marked) {
    long rest = word;
    long left = marked;
    do {
      long below = (Long.lowestOneBit(left) >>> 7) - 1;
      rest = (rest & below) | ((rest >>> 8) & ~below);
      left = (left & (left - 1)) >>> 8;
    } while (left != 0);
    return rest;
  }
}
