package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** Imported ids and the names of sources are any text, and OAI-PMH allows few characters. */
final class OaiNames {
  private static final String IN_IDENTIFIER = "_.!~*'();/?:@&=+$,-";

  /** A set may have no percent sign, so a tilde takes its place. */
  private static final String IN_SET = "_.!*'()-";

  private static final Pattern SET = Pattern.compile("(?:[^~]|~\\p{XDigit}{2})*+");

  private OaiNames() {}

  /** The end of an entity's identifier. */
  static String ofEntity(String id) {
    return escaped(id, IN_IDENTIFIER, '%');
  }

  static String entity(String escaped) {
    return URLDecoder.decode(escaped.replace("+", "%2B"), UTF_8);
  }

  static String ofSource(String source) {
    return escaped(source, IN_SET, '~');
  }

  /** For a set that is no source's, it has a colon, which no source has. */
  static String source(String set) {
    String source = SET.matcher(set).matches() ? entity(set.replace('~', '%')) : "";
    return ofSource(source).equals(set) ? source : ":";
  }

  private static String escaped(String name, String plain, char mark) {
    StringBuilder text = new StringBuilder();
    for (byte each : name.getBytes(UTF_8)) {
      if (each > 0 && (Character.isLetterOrDigit(each) || plain.indexOf(each) >= 0)) {
        text.append((char) each);
      } else {
        text.append(mark).append(HexFormat.of().withUpperCase().toHexDigits(each));
      }
    }
    return text.toString();
  }
}
