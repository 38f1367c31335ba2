package org.evenmatch.job;

import java.util.List;
import java.util.Locale;
import org.evenmatch.record.Text;

/** Tells which name was meant by another. */
public final class SimilarNames {
  private static final int MOST_COMPARED = 60;

  /** A shorter name lies within many words by chance. */
  private static final int LEAST_CONTAINED = 4;

  private SimilarNames() {}

  /** True for such headings of the field {@code email} as e-mail, mail, emial and work_email. */
  public static boolean mayMean(String heading, String field) {
    String typed = Spellings.plain(heading);
    String one = typed.replace(" ", "");
    String other = Spellings.plain(field).replace(" ", "");
    return List.of(typed.split("[ 0-9]", -1)).contains(other)
        || (Math.min(one.length(), other.length()) >= LEAST_CONTAINED
            && (one.contains(other) || other.contains(one)))
        || slips(one, other) <= other.length() / 4;
  }

  /** Counts typing slips: wrong, missing, extra and swapped letters. Case is ignored. */
  static int slips(String typed, String meant) {
    String a = Text.first(typed, MOST_COMPARED).toLowerCase(Locale.ROOT);
    String b = Text.first(meant, MOST_COMPARED).toLowerCase(Locale.ROOT);
    int[][] cost = new int[a.length() + 1][b.length() + 1];
    for (int i = 0; i <= a.length(); i++) {
      for (int j = 0; j <= b.length(); j++) {
        if (i == 0 || j == 0) {
          cost[i][j] = i + j;
          continue;
        }
        int change = a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1;
        cost[i][j] =
            Math.min(cost[i - 1][j - 1] + change, Math.min(cost[i - 1][j], cost[i][j - 1]) + 1);
        if (i > 1
            && j > 1
            && a.charAt(i - 1) == b.charAt(j - 2)
            && a.charAt(i - 2) == b.charAt(j - 1)) {
          cost[i][j] = Math.min(cost[i][j], cost[i - 2][j - 2] + 1);
        }
      }
    }
    return cost[a.length()][b.length()];
  }
}
