package org.evenmatch.serve;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the Contextual Query Language into a query of the route {@code search}. */
final class Cql {
  static final int MOST_CHARACTERS = 2_000;
  static final int MOST_TERMS = 64;
  private static final int MOST_DEPTH = 32;

  private static final Set<String> BOOLEANS = Set.of("and", "or", "not", "prox");
  private static final Pattern SYMBOL = Pattern.compile("==|<>|<=|>=|[=<>()/]");

  private enum Kind {
    SYMBOL,
    WORD,
    QUOTED,
    END
  }

  /** A word or a quoted text still has its backslashes. */
  private record Token(Kind kind, String text) {
    boolean is(String symbol) {
      return kind == Kind.SYMBOL && text.equals(symbol);
    }

    boolean isText() {
      return kind == Kind.WORD || kind == Kind.QUOTED;
    }

    String keyword() {
      return kind == Kind.WORD ? text.toLowerCase(Locale.ROOT) : "";
    }
  }

  private final String query;
  private final List<String> postfix = new ArrayList<>();
  private int at;
  private Token next;

  private Cql(String query) {
    this.query = query;
    next = scan();
  }

  /** Throws an {@link SruDiagnostic} for a query that is wrong, unsupported or too large. */
  static List<String> parse(String query) {
    if (query.length() > MOST_CHARACTERS) {
      throw new SruDiagnostic(12, "Too many characters in query", MOST_CHARACTERS);
    }
    Cql parser = new Cql(query);
    parser.clauses(0);
    if (parser.next.keyword().equals("sortby")) {
      throw new SruDiagnostic(80, "Sort not supported", "sortBy");
    }
    if (parser.next.kind != Kind.END) {
      throw parser.unexpected();
    }
    return parser.postfix;
  }

  /** All operators have the same precedence. */
  private void clauses(int depth) {
    if (next.is(">")) {
      throw new SruDiagnostic(48, "Query feature unsupported", "prefix assignment");
    }
    clause(depth);
    while (BOOLEANS.contains(next.keyword())) {
      String operator = take().keyword();
      if (operator.equals("prox")) {
        throw new SruDiagnostic(39, "Proximity not supported", operator);
      }
      refuseModifier(46, "Unsupported boolean modifier");
      clause(depth);
      postfix.add(operator);
    }
    if (postfix.size() >= 2 * MOST_TERMS) {
      throw new SruDiagnostic(38, "Too many boolean operators in query", MOST_TERMS - 1);
    }
  }

  private void clause(int depth) {
    if (next.is("(")) {
      if (depth == MOST_DEPTH) {
        throw new SruDiagnostic(13, "Invalid or unsupported use of parentheses", at);
      }
      take();
      clauses(depth + 1);
      if (!next.is(")")) {
        throw unexpected();
      }
      take();
      return;
    }
    String first = text();
    boolean named =
        next.isText() && !BOOLEANS.contains(next.keyword()) && !next.keyword().equals("sortby");
    if (!named && (next.kind != Kind.SYMBOL || "()/".contains(next.text))) {
      SruIndex.KEYWORDS.add("=", unescaped(first), postfix);
      return;
    }
    String relation = take().text;
    refuseModifier(20, "Unsupported relation modifier");
    String term = text();
    SruIndex.named(first).add(relation, unescaped(term), postfix);
  }

  private void refuseModifier(int number, String message) {
    if (next.is("/")) {
      take();
      throw new SruDiagnostic(number, message, text());
    }
  }

  private String text() {
    if (!next.isText()) {
      throw unexpected();
    }
    return take().text;
  }

  private static String unescaped(String term) {
    StringBuilder plain = new StringBuilder();
    boolean escaped = false;
    for (int place = 0; place < term.length(); place++) {
      char character = term.charAt(place);
      if (!escaped && (character == '*' || character == '?')) {
        throw new SruDiagnostic(28, "Masking character not supported", term);
      }
      if (!escaped && character == '^') {
        throw new SruDiagnostic(31, "Anchoring character not supported", term);
      }
      escaped = !escaped && character == '\\';
      if (!escaped) {
        plain.append(character);
      }
    }
    return plain.toString();
  }

  private Token take() {
    Token taken = next;
    next = scan();
    return taken;
  }

  private Token scan() {
    while (at < query.length() && Character.isWhitespace(query.charAt(at))) {
      at++;
    }
    if (at == query.length()) {
      return new Token(Kind.END, "the end");
    }
    Matcher symbol = SYMBOL.matcher(query).region(at, query.length());
    if (symbol.lookingAt()) {
      at = symbol.end();
      return new Token(Kind.SYMBOL, symbol.group());
    }
    int start = at;
    if (query.charAt(at) != '"') {
      while (at < query.length()
          && !Character.isWhitespace(query.charAt(at))
          && "()=<>\"/".indexOf(query.charAt(at)) < 0) {
        at++;
      }
      return new Token(Kind.WORD, query.substring(start, at));
    }
    for (at++; at < query.length(); at += query.charAt(at) == '\\' ? 2 : 1) {
      if (query.charAt(at) == '"') {
        return new Token(Kind.QUOTED, query.substring(start + 1, at++));
      }
    }
    throw new SruDiagnostic(10, "Query syntax error", "a quote is not closed");
  }

  private SruDiagnostic unexpected() {
    return new SruDiagnostic(10, "Query syntax error", "unexpected: " + next.text);
  }
}
