package org.evenmatch.job;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.Normalizer2;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The definition of {@code fold}, and its result for characters that fold without context. */
final class UnicodeFold {
  private static final Normalizer2 NFKD = Normalizer2.getNFKDInstance();
  private static final Normalizer2 NFC = Normalizer2.getNFCInstance();
  private static final byte[] NEEDS_CONTEXT = {0};
  private static final AtomicReferenceArray<byte @Nullable []> PIECES =
      new AtomicReferenceArray<>(Character.MAX_VALUE + 1);

  private UnicodeFold() {}

  static String fold(String text) {
    return NFC.normalize(separate(decompose(text)).trim());
  }

  /**
   * What a character adds to a folded text, in UTF-8 and with its spaces untrimmed, or null if it
   * can reorder or compose with what stands before it.
   */
  static byte @Nullable [] piece(char character) {
    byte[] piece = PIECES.getAcquire(character);
    if (piece == null) {
      piece = computePiece(character);
      PIECES.setRelease(character, piece);
    }
    return piece.length == 1 && piece[0] == NEEDS_CONTEXT[0] ? null : piece;
  }

  private static byte[] computePiece(char character) {
    String decomposed = decompose(String.valueOf(character));
    String separated = separate(decomposed);
    boolean alone =
        decomposed.isEmpty()
            || (NFC.getCombiningClass(decomposed.codePointAt(0)) == 0
                && NFC.hasBoundaryBefore(separated.codePointAt(0)));
    return alone ? NFC.normalize(separated).getBytes(StandardCharsets.UTF_8) : NEEDS_CONTEXT;
  }

  private static String decompose(String text) {
    StringBuilder kept = new StringBuilder();
    NFKD.normalize(text).codePoints().filter(c -> !isAccent(c)).forEach(kept::appendCodePoint);
    return kept.toString();
  }

  /** Folds case and makes each run of separators one space. */
  private static String separate(String text) {
    StringBuilder words = new StringBuilder();
    for (int c : UCharacter.foldCase(text, true).codePoints().toArray()) {
      if (isWordPart(c)) {
        words.appendCodePoint(c);
      } else if (words.isEmpty() || words.charAt(words.length() - 1) != ' ') {
        words.append(' ');
      }
    }
    return words.toString();
  }

  private static boolean isAccent(int c) {
    return (c >= 0x300 && c <= 0x36F) || (c >= 0xFE20 && c <= 0xFE2F);
  }

  private static boolean isWordPart(int c) {
    int type = UCharacter.getType(c);
    return UCharacter.isLetterOrDigit(c)
        || type == UCharacter.NON_SPACING_MARK
        || type == UCharacter.COMBINING_SPACING_MARK
        || type == UCharacter.ENCLOSING_MARK;
  }
}
