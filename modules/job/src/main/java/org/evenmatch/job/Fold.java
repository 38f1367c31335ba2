package org.evenmatch.job;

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
  private static final long SPACES = ' ' * ByteScan.BYTES;

  /** By a first byte's upper half, two bits for the bytes of its character. Four count as none. */
  private static final int WIDTHS = 0x3A005555;

  /** The flag of a short piece that is a space. The two lowest bits are the piece's length. */
  private static final int SPACE = 8;

  /** By character, a piece of up to three bytes above its flags. Threads fill it alike. */
  private static final int[] SHORT_PIECES = new int[Character.MAX_VALUE + 1];

  @Override
  public void apply(byte[] utf8, int offset, int length, FieldBuilder out) {
    fold(utf8, offset, offset + length, out.bytes());
    out.endValue();
  }

  @Override
  public Column applyToAll(Column input) {
    if (Normalizer.hasLists(input)) {
      return Normalizer.super.applyToAll(input);
    }
    int[] starts = new int[input.values() + 1];
    ByteWriter out = new ByteWriter(input.byteSize() + 4 * Long.BYTES);
    for (int value = 0; value < input.values(); value++) {
      fold(input.bytes(), input.start(value), input.start(value + 1), out);
      starts[value + 1] = out.size();
    }
    return Normalizer.withValues(input, starts, out.array());
  }

  static void fold(byte[] utf8, int from, int to, ByteWriter out) {
    int start = out.size();
    byte[] target = out.room(to - from + Long.BYTES);
    int size = start;
    long afterSpace = 0x80;
    for (int at = from; at < to; at += Long.BYTES) {
      long inside = ByteScan.inside(at, to);
      long word = ByteReader.paddedLongAt(utf8, at);
      if ((word & inside) != 0) {
        out.truncate(size);
        foldAnyScript(utf8, from, at, to, start, out);
        return;
      }
      long kept =
          (ByteScan.within(word | SPACES, 'a', 'z') | ByteScan.within(word, '0', '9')) & inside;
      long spaces = kept ^ inside;
      long repeated = spaces & ((spaces << 8) | afterSpace);
      // Digits and small letters have the space's bit already.
      ByteWriter.setLong(target, size, without((word & (kept - (kept >>> 7))) | SPACES, repeated));
      size += Long.bitCount(inside ^ repeated);
      afterSpace = (spaces >>> 56);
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
