package org.evenmatch.service.load;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.record.RecordChunk;

/**
 * The first ids that a batch deletes under {@code --id oai-end}. In a harvest of only deletions no
 * record shows whether they keep a prefix, as {@code bib/42} does, so the stored records must.
 */
final class OaiEnds implements Consumer<RecordChunk> {
  private static final int MOST_IDS = 50;
  private static final int LONGEST_ID = 200;
  private static final Pattern NUMBER = Pattern.compile("[1-9][0-9]*");
  private static final Pattern STEM = Pattern.compile("[0-9]*+(\\p{L}++[^0-9]?|[^0-9])");

  private final List<String> ids = new ArrayList<>();

  @Override
  public void accept(RecordChunk chunk) {
    chunk.deletions().stream()
        .mapToObj(chunk.ids()::text)
        .filter(id -> id.length() <= LONGEST_ID)
        .limit(MOST_IDS - ids.size())
        .forEach(ids::add);
  }

  List<String> ids() {
    return ids;
  }

  /** What each id could be without a prefix, mapped to that id. */
  static Map<String, String> withoutPrefixes(String source, List<String> ids) {
    Map<String, String> shorter = new LinkedHashMap<>();
    for (String id : ids) {
      for (int at = source.length() + 2; at < id.length(); at++) {
        int before = id.codePointBefore(at);
        boolean startsPart =
            Character.isLetter(before)
                ? Character.isDigit(id.charAt(at))
                : !Character.isDigit(before)
                    || endsPrefix(id.substring(source.length() + 1, at), id.substring(at));
        if (startsPart && !Character.isLowSurrogate(id.charAt(at))) {
          shorter.putIfAbsent(source + ":" + id.substring(at), id);
        }
      }
    }
    return shorter;
  }

  /**
   * Whether digits may end a prefix. A plain number such as 142 is whole, unless zeros pad a part.
   */
  private static boolean endsPrefix(String prefix, String rest) {
    return !NUMBER.matcher(prefix).matches() || (rest.length() > 1 && rest.startsWith("0"));
  }

  /**
   * Tells the ids of the same form, which show that the prefix belongs to a source's ids. For
   * {@code ocm142} they start with {@code ocm}. For a prefix of only digits they are as long.
   */
  static Predicate<String> sameForm(String source, String id, String shorter) {
    String prefix = id.substring(source.length() + 1).substring(0, id.length() - shorter.length());
    Matcher stem = STEM.matcher(prefix);
    boolean named = stem.lookingAt();
    String start = source + ":" + (named ? stem.group() : "");
    return other -> other.startsWith(start) && (named || other.length() == id.length());
  }
}
