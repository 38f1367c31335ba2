package org.evenmatch.score;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of some places, counted and compressed.
 *
 * <p>A page has up to 16,777,216 places. The result file that holds it carries the version, and
 * says which pair each place is. All numbers are {@code var}. A page has these parts:
 *
 * <ul>
 *   <li>outcome count: the number of distinct outcomes
 *   <li>for each outcome: the outcome plus one, then its number of places. 0 marks places without a
 *       pair: those that another key owns, and those on or below a tile's diagonal
 *   <li>size: the bytes of the rest
 *   <li>heads: a size and a Zstandard frame. For each run of at most 8,192 places with one outcome,
 *       {@code (length - 1) * 2 + new}
 *   <li>codes: a size and a Zstandard frame. For each run with {@code new} = 1, the index of its
 *       outcome in the list above
 * </ul>
 *
 * <p>A run with {@code new} = 0 has the outcome of the run before the previous one. Before the
 * first run, both count as index 0.
 *
 * <p>A page that ends there is its runs, end to end. Otherwise the runs form <i>reference rows</i>,
 * and these parts follow:
 *
 * <ul>
 *   <li>columns: the places of a row. No run crosses the end of a row
 *   <li>repeats: a size and a Zstandard frame. For each reference row, the number of consecutive
 *       rows that have it
 *   <li>corrections: up to the page's end, one for each comparison that has exceptions
 * </ul>
 *
 * <p>Corrections apply in their order, and leave places without a pair as they are. The page lists
 * every outcome that arises on the way. Its counts are those after the last correction, so one may
 * be 0. {@link CorrectionCode} describes a correction, and {@link FactoredPage} a page whose
 * outcome count is 0.
 *
 * @param outcomes the distinct outcomes in the page, perhaps {@link Scorer#SKIPPED} among them. A
 *     {@link FactoredPage} has that first, and then rising {@link Outcomes#isScoreCode score codes}
 *     or outcomes.
 * @param counts how often each of them occurs, which is 0 if exceptions took all its places
 * @param packed for every place, an index into {@code outcomes}
 */
public record CodePage(long[] outcomes, int[] counts, byte[] packed, @Nullable KeptPlaces kept) {
  public CodePage(long[] outcomes, int[] counts, byte[] packed) {
    this(outcomes, counts, packed, null);
  }

  /** Receives the places that a scan selects, in rising order. */
  public interface Visitor {
    void accept(int place, int outcomeIndex);
  }

  /** Receives runs of places with one outcome, in rising order. */
  public interface RunVisitor {
    void accept(int firstPlace, int endPlace, int outcomeIndex);

    /** Places before this one may be left out. It never falls. */
    default int firstNeeded() {
      return 0;
    }
  }

  /** Packs the first {@code count} outcomes. */
  public static CodePage of(long[] places, int count) {
    PageWriter writer = new PageWriter();
    OutcomeRuns runs = new OutcomeRuns(Math.min(count, PageWriter.MAX_RUN));
    for (int first = 0; first < count; first += PageWriter.MAX_RUN) {
      runs.join(places, first, Math.min(count, first + PageWriter.MAX_RUN));
      writer.addRows(runs, 1);
    }
    return writer.finish(null);
  }

  /** Whether any pair has the outcome with this index. */
  public boolean hasPairs(int index) {
    return outcomes[index] != Scorer.SKIPPED && counts[index] > 0;
  }

  /** The places that have a pair. */
  public int pairs() {
    int pairs = 0;
    for (int index = 0; index < counts.length; index++) {
      pairs += hasPairs(index) ? counts[index] : 0;
    }
    return pairs;
  }

  /** Visits every place whose outcome's index is {@code wanted}. */
  public void scan(boolean[] wanted, Visitor visitor) {
    scanRuns(
        wanted,
        (first, end, index) -> {
          for (int place = first; place < end; place++) {
            visitor.accept(place, index);
          }
        });
  }

  /** Visits every run of places whose outcome's index is {@code wanted}. */
  public void scanRuns(boolean[] wanted, RunVisitor visitor) {
    if (kept != null && kept.scan(wanted, visitor)) {
      return;
    }
    if (countsByScore()) {
      new FactoredPage(this).scan(wanted, visitor);
    } else if (isFactored()) {
      new OutcomeIndexes(this).scan(wanted, visitor);
    } else {
      new PageReader(this, wanted, visitor).scan();
    }
  }

  /** Gives a pair's whole outcome, with its levels, from its place and its outcome's index. */
  public interface Levels {
    long outcome(int place, int outcomeIndex);
  }

  /** It decodes a factored page, so keep it for all of the page's pairs. */
  public Levels levels() {
    if (!countsByScore()) {
      return (_, index) -> outcomes[index];
    }
    FactoredPage page = new FactoredPage(this);
    return (place, _) -> page.outcome(place);
  }

  public boolean isFactored() {
    return FactoredPage.is(packed);
  }

  /** Whether it is factored, with counts that hold only for its job's weights. */
  public boolean countsByScore() {
    return isFactored() && outcomes.length > 1 && Outcomes.isScoreCode(outcomes[1]);
  }

  /** Counts each outcome's places in the packed bytes. In a sound page, that gives the counts. */
  public int[] recount() {
    if (countsByScore()) {
      return new FactoredPage(this).count();
    }
    return isFactored()
        ? new OutcomeIndexes(this).count()
        : new PageReader(this, new boolean[outcomes.length], (_, _, _) -> {}).count();
  }

  /** A factored page begins with a 0, which {@link FactoredCounts} follow. */
  public void writeTo(ByteWriter out) {
    if (isFactored()) {
      out.writeVar(0);
      FactoredCounts.write(this, out);
    } else {
      out.writeVar(outcomes.length);
      for (int i = 0; i < outcomes.length; i++) {
        out.writeVar(outcomes[i] + 1);
        out.writeVar(counts[i]);
      }
    }
    out.writeSized(packed, 0, packed.length);
  }

  public static CodePage readFrom(ByteReader in) {
    long[] outcomes = new long[in.readVarInt()];
    if (outcomes.length == 0) {
      return FactoredCounts.readPage(in);
    }
    int[] counts = new int[outcomes.length];
    for (int i = 0; i < outcomes.length; i++) {
      outcomes[i] = in.readVar() - 1;
      counts[i] = in.readVarInt();
    }
    return new CodePage(outcomes, counts, in.readSized());
  }
}
