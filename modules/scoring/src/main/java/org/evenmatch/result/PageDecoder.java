package org.evenmatch.result;

import java.util.Arrays;
import java.util.function.Supplier;
import org.evenmatch.base.ByteReader;
import org.evenmatch.score.CodePage;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the pages of one {@link ResultFile}. Their counts can take ten times the stored bytes,
 * and a node with a far larger heap may have chosen the file's size. So only the first pages stay
 * decoded, and of the others the one that was last asked for.
 */
final class PageDecoder {
  private static final int HEAP_SHARE = 64;

  /** A page's stored bytes, and what they decode to. */
  private record Decoded(byte[] stored, CodePage codes) {}

  private long room;
  private @Nullable Decoded last;

  /** For a reader with this heap. */
  PageDecoder(long heap) {
    room = heap / HEAP_SHARE;
  }

  /** Passes over the next page, and returns what gives it. */
  Supplier<CodePage> next(ByteReader in) {
    int start = in.position();
    CodePage codes = CodePage.readFrom(in);
    room -= (long) (Long.BYTES + Integer.BYTES) * codes.outcomes().length;
    if (room >= 0) {
      return () -> codes;
    }
    byte[] stored = Arrays.copyOfRange(in.array(), start, in.position());
    return () -> decode(stored);
  }

  private CodePage decode(byte[] stored) {
    Decoded known = last;
    if (known == null || !Arrays.equals(known.stored, stored)) {
      known = new Decoded(stored, CodePage.readFrom(new ByteReader(stored)));
      last = known;
    }
    return known.codes;
  }
}
