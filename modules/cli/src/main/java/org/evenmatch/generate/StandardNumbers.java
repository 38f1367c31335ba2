package org.evenmatch.generate;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.job.Identifiers;

/** The standard numbers of a night's editions. No two editions share one, but for the set's. */
final class StandardNumbers {
  private static final long ISBNS = 2_000_000_000L;
  private static final long SET_ISBN = ISBNS - 1;

  private final Permutation isbnOrder;
  private final Permutation oclcOrder;

  StandardNumbers(long seed) {
    isbnOrder = new Permutation(ISBNS, new SplitMix64(seed, SplitMix64.Topic.ORDER, 1).next());
    oclcOrder = new Permutation(ISBNS / 2, new SplitMix64(seed, SplitMix64.Topic.ORDER, 2).next());
  }

  List<String> isbns(Layout.Role role) {
    List<String> isbns = new ArrayList<>(3);
    for (int bits = role.copy().marks() & Copy.ISBNS; bits != 0; bits &= bits - 1) {
      isbns.add(isbn(2 * role.entity() + Integer.numberOfTrailingZeros(bits)));
    }
    if (role.inSet()) {
      isbns.add(isbn(SET_ISBN));
    }
    return isbns;
  }

  /** From 1 to a billion. */
  long oclc(Layout.Role role) {
    return 1 + oclcOrder.forward(role.entity());
  }

  /** A number that the edition had before a merge. */
  long formerOclc(Layout.Role role) {
    return ISBNS / 2 + oclc(role);
  }

  /** Four digits for a year, and six for a serial number. */
  String lccn(Layout.Role role) {
    return Long.toString(1_000_000_000L + oclc(role) * 7 % (ISBNS / 2));
  }

  private String isbn(long number) {
    String digits = Long.toString(978_000_000_000L + isbnOrder.forward(number));
    return digits + Identifiers.check13(digits);
  }
}
