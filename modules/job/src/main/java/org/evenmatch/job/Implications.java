package org.evenmatch.job;

import java.math.BigDecimal;

/** Tells whether one condition holds for all values for which another does. */
public final class Implications {
  private Implications() {}

  /** Whether an earlier level of a comparison takes every pair that a later one would. */
  public static boolean hides(
      JobSpec job, Comparison comparison, Comparison.Level earlier, Comparison.Level later) {
    Rarity wider = tested(job, comparison.fieldOf(earlier));
    Rarity narrower = tested(job, comparison.fieldOf(later));
    return wider.field().equals(narrower.field())
        && wider.limit() >= narrower.limit()
        && implies(later.condition(), earlier.condition());
  }

  private static Rarity tested(JobSpec job, String field) {
    return Rarity.of(job, field).orElse(new Rarity(field, Integer.MAX_VALUE));
  }

  private static boolean implies(Condition given, Condition wanted) {
    boolean equal =
        given instanceof Condition.Exact
            || (given instanceof Condition.Edits edits && edits.limit() == 0);
    return switch (wanted) {
      case Condition.Exact _ -> equal;
      case Condition.FirstWords _ -> equal || given instanceof Condition.FirstWords;
      case Condition.Edits most ->
          equal
              || (given instanceof Condition.Edits own
                  && own.limit() * (own.swaps() && !most.swaps() ? 2 : 1) <= most.limit());
      case Condition.JaroWinkler(double least) ->
          equal
              || least <= 0
              || (given instanceof Condition.JaroWinkler(double own) && own >= least);
      case Condition.TokenJaccard(double least) ->
          equal
              || least <= 0
              || (given instanceof Condition.TokenJaccard(double own) && own >= least);
      case Condition.TokenOverlap(double least) ->
          implies(given, new Condition.TokenJaccard(least))
              || (given instanceof Condition.TokenOverlap(double own) && own >= least);
      case Condition.Within(BigDecimal distance) ->
          given instanceof Condition.Within(BigDecimal own) && own.compareTo(distance) <= 0;
    };
  }
}
