package org.evenmatch.score;

import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of some places, counted and compressed.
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
