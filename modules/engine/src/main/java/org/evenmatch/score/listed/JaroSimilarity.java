package org.evenmatch.score.listed;

import org.evenmatch.base.Waits;
import org.evenmatch.score.kernel.TextPair;

/** Jaro-Winkler similarity. */
final class JaroSimilarity extends Similarity {
  private static final double ROUNDING = 1e-12;

  private final TextPair texts;

  JaroSimilarity(Lists lists, double least, double enough, TextPair texts) {
    super(lists, least, enough);
    this.texts = texts;
  }

  @Override
  long candidates(int[] left, int[] right, long pairs) {
    return pairs;
  }

  @Override
  double measure(int one, int other) {
    int[] starts = lists.starts(one);
    int[] otherStarts = lists.starts(other);
    double best = -1;
    for (int a = lists.first(one); a < lists.end(one) && best < enough; a++) {
      for (int b = lists.first(other); b < lists.end(other) && best < enough; b++) {
        Waits.checkInterrupt();
        texts.load(
            lists.bytes(one),
            starts[a],
            starts[a + 1],
            lists.bytes(other),
            otherStarts[b],
            otherStarts[b + 1]);
        if (texts.jaroWinklerFloor() >= enough + ROUNDING) {
          return enough;
        }
        best = Math.max(best, texts.jaroWinkler(least - ROUNDING));
      }
    }
    return best;
  }
}
