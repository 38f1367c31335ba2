package org.evenmatch.serve;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.evenmatch.record.Text;

/** What SRU can search. Each index reads fields that come from no private note. */
enum SruIndex {
  ID("Entity id", "entity_id", "rec.id rec.identifier"),
  TITLE("Title", "title", "dc.title bath.title"),
  CREATOR("Names", "names", "dc.creator dc.author bath.name bath.author"),
  PUBLISHER("Publisher", "publisher", "dc.publisher"),
  YEAR("Year", "year", "dc.date"),
  LANGUAGE("Language", "language", "dc.language"),
  ISBN("ISBN", "isbn", "bath.isbn"),
  ISSN("ISSN", "issn", "bath.issn"),
  LCCN("LCCN", "lccn", "bath.lccn"),
  OCLC("OCLC number", "oclc", "local.oclc"),
  NUMBER("Any of these numbers", "isbn issn lccn oclc", "dc.identifier bath.standardIdentifier"),
  KEYWORDS("Title, names or a number", "title names", "cql.serverChoice cql.keywords cql.anywhere");

  private static final Pattern NUMBER_LIKE = Pattern.compile("[A-Za-z]{0,3}[0-9][0-9Xx-]{5,}");

  /** A sign between letters, which the index takes for a break between words. */
  private static final Pattern JOINED = Pattern.compile("\\p{L}[^\\p{L}\\p{M}\\p{N}'’]+\\p{L}");

  final String title;
  private final String fields;
  private final String names;

  SruIndex(String title, String fields, String names) {
    this.title = title;
    this.fields = fields;
    this.names = names;
  }

  List<String> names() {
    return List.of(names.split(" "));
  }

  /** A name may lack its context set. */
  static SruIndex named(String name) {
    return Arrays.stream(values())
        .filter(
            index ->
                index.names().stream()
                    .anyMatch(
                        own ->
                            own.equalsIgnoreCase(name)
                                || own.substring(own.indexOf('.') + 1).equalsIgnoreCase(name)))
        .findFirst()
        .orElseThrow(() -> new SruDiagnostic(16, "Unsupported index", name));
  }

  /** Adds a search clause to a query of the route {@code search}. */
  void add(String relation, String term, List<String> postfix) {
    boolean ofWords = Set.of(TITLE, CREATOR, PUBLISHER, KEYWORDS).contains(this);
    String plain = relation.toLowerCase(Locale.ROOT).replaceFirst("^cql[.]", "");
    boolean whole =
        Set.of("=", "scr").contains(plain)
            || (!ofWords && Set.of("==", "exact", "adj").contains(plain));
    // The index knows no order of words, which one word does not need.
    List<String> words = Text.words(term).filter(this::isWord).toList();
    if (!whole
        && !Set.of("all", "any").contains(plain)
        && !(plain.equals("adj") && words.size() == 1 && !JOINED.matcher(term).find())) {
      throw new SruDiagnostic(19, "Unsupported relation", relation);
    }
    if (words.isEmpty()) {
      throw new SruDiagnostic(27, "Empty term unsupported", term);
    }
    boolean any = plain.equals("any");
    List<String> texts = any || this == KEYWORDS || (!whole && !ofWords) ? words : List.of(term);
    for (int at = 0; at < texts.size(); at++) {
      String text = texts.get(at);
      boolean number = this == KEYWORDS && NUMBER_LIKE.matcher(text).matches();
      String[] searched = (number ? fields + " " + NUMBER.fields : fields).split(" ", -1);
      for (int field = 0; field < searched.length; field++) {
        postfix.add(searched[field] + "=" + text);
        if (field > 0) {
          postfix.add("or");
        }
      }
      if (at > 0) {
        postfix.add(any ? "or" : "and");
      }
    }
  }

  private boolean isWord(String text) {
    return this == ID ? !text.isEmpty() : text.codePoints().anyMatch(Character::isLetterOrDigit);
  }
}
