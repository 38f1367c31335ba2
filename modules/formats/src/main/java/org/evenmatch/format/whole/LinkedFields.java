package org.evenmatch.format.whole;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the 8XX fields that mean nothing apart, such as an 863 and the 853 with its captions. */
final class LinkedFields {
  /** A subfield's code and text, up to the occurrence in a $6 or the group in an $8. */
  private static final Pattern LINK = Pattern.compile("(?:6[^-]*-|8)[\\s\\p{Cf}]*0*([1-9][0-9]*)");

  private LinkedFields() {}

  /** The most fields, up to a limit, that have no link to a later one. Else it is the limit. */
  static int cut(List<WholeField> fields, int most) {
    Map<String, Integer> lastUse = new HashMap<>();
    for (int at = 0; at < fields.size(); at++) {
      for (String link : links(fields.get(at))) {
        lastUse.put(link, at);
      }
    }
    int cut = most;
    int reach = 0;
    for (int at = 0; at < most; at++) {
      for (String link : links(fields.get(at))) {
        reach = Math.max(reach, lastUse.getOrDefault(link, at));
      }
      if (reach <= at) {
        cut = at + 1;
      }
    }
    return cut;
  }

  private static List<String> links(WholeField field) {
    if (!field.tag().startsWith("8") || !(field.has('6') || field.has('8'))) {
      return List.of();
    }
    return field.subfields().stream()
        .map(subfield -> LINK.matcher(subfield.code() + subfield.text()))
        .filter(Matcher::lookingAt)
        .map(link -> link.group().charAt(0) + link.group(1))
        .toList();
  }
}
