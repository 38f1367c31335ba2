package org.evenmatch.score;

/**
 * How a page's exceptions are coded. An exception's <i>step</i> is its distance from the one
 * before, and the step's <i>width</i> is the number of bits after its highest. Those bits are
 * noise, and are stored as they are. The width and the <i>change</i> that the exception makes to
 * its reference's outcome are one <i>symbol</i> of a Huffman code. Short steps come together, so
 * the width before, as a <i>context</i>, chooses among a few such codes.
 */
final class ExceptionCode {
  /** A symbol is its change's number times this, plus its width. */
  static final int WIDTHS = 32;

  static final int CONTEXTS = 4;

  /** A stored length is below this. */
  static final int LENGTHS = 32;

  private ExceptionCode() {}

  static int width(int step) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros(step);
  }

  /** The context after a step of this width. The first exception has context 0. */
  static int context(int width) {
    return Math.min(CONTEXTS - 1, width >> 1);
  }
}
