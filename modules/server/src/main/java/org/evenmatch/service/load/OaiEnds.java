package org.evenmatch.service.load;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.evenmatch.record.RecordChunk;

/**
 * The first ids that a batch deletes under {@code --id oai-end}. In a harvest of only deletions no
 * record shows whether they keep a prefix, as {@code bib/42} does, so the stored records must.
 */
final class OaiEnds implements Consumer<RecordChunk> {
  private static final int MOST_IDS = 50;
  private static final int LONGEST_ID = 200;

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
                : !Character.isDigit(before);
        if (startsPart && !Character.isLowSurrogate(id.charAt(at))) {
          shorter.putIfAbsent(source + ":" + id.substring(at), id);
        }
      }
    }
    return shorter;
  }
}
