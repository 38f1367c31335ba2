package org.evenmatch.job;

import java.util.Arrays;

/**
 * Gives the result of {@link UnicodeFold#fold} by table look-ups on UTF-8 where it can. ASCII text
 * never loads ICU.
 */
final class Fold implements Normalizer {
  private static final Normalizer WHOLE_TEXT = Normalizer.ofText(text -> UnicodeFold.fold(text));
  private static final byte[] ASCII = new byte[128];

  static {
    for (int c = 0; c < ASCII.length; c++) {
      ASCII[c] = (byte) (Character.isLetterOrDigit(c) ? Character.toLowerCase(c) : ' ');
    }
  }

  private byte[] folded = new byte[256];

  @Override
  public void apply(byte[] utf8, int offset, int length, FieldBuilder out) {
    int end = offset + length;
    byte[] target = reserve(length);
    int size = 0;
    int afterSpace = 1;
    int at = offset;
    while (at < end) {
      int lead = utf8[at];
      if (lead >= 0) {
        byte next = ASCII[lead];
        target[size] = next;
        int space = isSpace(next);
        size += 1 - (space & afterSpace);
        afterSpace = space;
        at++;
        continue;
      }
      int width = Integer.numberOfLeadingZeros(~lead << 24);
      byte[] piece =
          (width == 2 || width == 3) && at + width <= end
              ? UnicodeFold.piece(decode(utf8, at, width))
              : null;
      if (piece == null) {
        WHOLE_TEXT.apply(utf8, offset, length, out);
        return;
      }
      at += width;
      target = reserve(size + piece.length + end - at);
      for (byte next : piece) {
        target[size] = next;
        int space = isSpace(next);
        size += 1 - (space & afterSpace);
        afterSpace = space;
      }
    }
    out.add(target, 0, Math.max(0, size - afterSpace));
  }

  /** 1 for a space and otherwise 0, without a branch: word ends are unpredictable. */
  private static int isSpace(byte value) {
    return (((value & 0xFF) ^ ' ') - 1) >>> 31;
  }

  private static char decode(byte[] utf8, int at, int width) {
    int bits = ((utf8[at] & 0x1F) << 6) | (utf8[at + 1] & 0x3F);
    return (char) (width == 2 ? bits : (bits << 6) | (utf8[at + 2] & 0x3F));
  }

  private byte[] reserve(int capacity) {
    if (capacity > folded.length) {
      folded = Arrays.copyOf(folded, 2 * capacity);
    }
    return folded;
  }
}
