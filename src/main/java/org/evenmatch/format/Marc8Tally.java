package org.evenmatch.format;

import org.evenmatch.format.Marc8Signs.Verdict;

/** Lets a file's clearly MARC-8 records vouch for those that could also be Latin-1. */
final class Marc8Tally {
  /** Nine in ten MARC-8 records with special characters are clear, and hardly any in Latin-1. */
  private static final int UNCLEAR_FOR_EACH_CLEAR = 4;

  /** About one such record in 1,000 has a misplaced mark and no other. */
  private static final int CLEAR_FOR_EACH_UNLIKELY = 100;

  private static final int CLEAR_FOR_EACH_REJECTED = 4;

  /**
   * Until so many are clear, an unlikely record is rejected alone, without the rest of its file.
   */
  private static final int CLEAR_TO_WAIT = 10;

  private long clear;
  private long unclear;
  private long unlikely;
  private long rejected;

  /** Counts a record, and tells whether to read it as MARC-8 for now. */
  boolean admits(Verdict verdict) {
    if (verdict == Verdict.MARC8) {
      clear++;
    } else if (verdict == Verdict.UNCLEAR) {
      unclear++;
    } else if (verdict == Verdict.UNLIKELY && clear >= CLEAR_TO_WAIT) {
      unlikely++;
    } else {
      rejected++;
      return false;
    }
    return true;
  }

  /** The admitted records that need the others to vouch for them. */
  long guesses() {
    return unclear + unlikely;
  }

  boolean bearsOutGuesses() {
    return clear * UNCLEAR_FOR_EACH_CLEAR >= unclear
        && clear >= CLEAR_FOR_EACH_UNLIKELY * unlikely + CLEAR_FOR_EACH_REJECTED * rejected;
  }
}
