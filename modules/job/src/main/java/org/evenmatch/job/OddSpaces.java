package org.evenmatch.job;

import com.ibm.icu.lang.UCharacter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Characters that look like a space or like nothing, but are text to YAML. Pasting brings them. */
final class OddSpaces {
  private static final String ODD = "[\\p{Z}\\p{Cf}&&[^ ]]";
  private static final Pattern ANY = Pattern.compile(ODD);
  private static final Pattern AT_EDGE = Pattern.compile("\\A" + ODD + "|" + ODD + "\\z");
  private static final Pattern COMMENT = Pattern.compile("(?:^|[ \\t])#.*");

  private OddSpaces() {}

  static boolean edge(String text) {
    return AT_EDGE.matcher(text).find();
  }

  /** Names the first one outside the comments. */
  static Optional<String> noteOn(String yaml) {
    List<String> lines = yaml.replaceFirst("\\A\uFEFF", "").lines().toList();
    for (int line = 0; line < lines.size(); line++) {
      Matcher odd = ANY.matcher(COMMENT.matcher(lines.get(line)).replaceFirst(""));
      if (odd.find()) {
        int c = odd.group().codePointAt(0);
        return Optional.of(
            String.format(
                Locale.ROOT,
                "Line %d has a %s (U+%04X), which YAML takes for text; use only plain spaces.",
                line + 1,
                UCharacter.getExtendedName(c).toLowerCase(Locale.ROOT),
                c));
      }
    }
    return Optional.empty();
  }
}
