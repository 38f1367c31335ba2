package org.evenmatch.format;

import org.jspecify.annotations.Nullable;

/** Lets a file's clearly MARC-8 records vouch for those that could also be Latin-1. */
public final class Marc8Evidence {
  /** What the special characters of one record show. */
  public enum Verdict {
    MARC8,
    UNCLEAR,
    /** One sign of Latin-1, which may also be a cataloguer's misplaced mark. */
    UNLIKELY,
    OTHER
  }

  /** The spellings of a record that needs no other to bear it out. */
  public static final long CERTAIN = -1;

  /** The records with special characters, by their verdicts, and the clear ones' spellings. */
  public record Counts(long clear, long unclear, long unlikely, long rejected, long spellings) {
    public static final Counts NONE = new Counts(0, 0, 0, 0, 0);

    /** As {@link ReaderState#after}. */
    @Nullable Counts after(Counts assumed, Counts reached) {
      if (assumed.clear < Math.min(clear, CLEAR_TO_WAIT) && reached.rejected > assumed.rejected) {
        return null;
      }
      return new Counts(
          clear + reached.clear - assumed.clear,
          unclear + reached.unclear - assumed.unclear,
          unlikely + reached.unlikely - assumed.unlikely,
          rejected + reached.rejected - assumed.rejected,
          spellings | reached.spellings);
    }
  }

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
  private long spellings;

  public Marc8Evidence(Counts before) {
    clear = before.clear;
    unclear = before.unclear;
    unlikely = before.unlikely;
    rejected = before.rejected;
    spellings = before.spellings;
  }

  public Counts counts() {
    return new Counts(clear, unclear, unlikely, rejected, spellings);
  }

  /**
   * Counts a record, and tells whether to read it as MARC-8 for now.
   *
   * @param signs {@link #CERTAIN}, or if its leader declares Unicode, a bit for the hash of each
   *     spelling that shows MARC-8
   */
  public boolean admits(Verdict verdict, long signs) {
    if (verdict == Verdict.MARC8) {
      clear++;
      spellings |= signs;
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
  public long guesses() {
    return unclear + unlikely + (restsOnOneWord() ? 1 : 0);
  }

  /** Whether the spellings of further records make no difference. */
  public boolean hasSeveralSpellings() {
    return Long.bitCount(spellings) > 1;
  }

  /** One rare word of Latin-1, however often it comes, cannot outweigh the leaders. */
  private boolean restsOnOneWord() {
    return Long.bitCount(spellings) == 1;
  }

  public boolean bearsOutGuesses() {
    return !restsOnOneWord()
        && clear * UNCLEAR_FOR_EACH_CLEAR >= unclear
        && clear >= CLEAR_FOR_EACH_UNLIKELY * unlikely + CLEAR_FOR_EACH_REJECTED * rejected;
  }
}
