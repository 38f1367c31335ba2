package org.evenmatch.suggest;

import java.util.Collection;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes any text so that a job file reads it back. */
final class YamlText {
  private static final Pattern PLAIN =
      Pattern.compile("(?!(?i:null|true|false)$)[\\p{Ll}\\p{Lo}][\\p{L}\\p{Nd}_.]*");
  private static final Pattern ESCAPED = Pattern.compile("[\"\\\\\\p{C}\\p{Zl}\\p{Zp}]");

  private YamlText() {}

  /** It has no line break, so it may also stand in a comment. */
  static String scalar(String text) {
    if (PLAIN.matcher(text).matches()) {
      return text;
    }
    return '"' + ESCAPED.matcher(text).replaceAll(odd -> escape(odd.group().codePointAt(0))) + '"';
  }

  static String list(Collection<String> texts) {
    return texts.stream().map(YamlText::scalar).collect(Collectors.joining(", ", "[", "]"));
  }

  /** As a replacement, in which a backslash is doubled. */
  private static String escape(int codePoint) {
    return (Character.isBmpCodePoint(codePoint) ? "\\\\u%04x" : "\\\\U%08x").formatted(codePoint);
  }
}
