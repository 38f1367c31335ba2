package org.evenmatch.dataset;

import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** The rules for the names that users give to data sets, sources, requests and readers. */
public final class NameRules {
  private static final Pattern DATASET = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final Pattern DATE = Pattern.compile("position-[0-9]{1,18}-");
  private static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9_.-]{1,128}");
  private static final int SOURCE_BYTES = 100;

  private NameRules() {}

  /** Returns a request's key, if it is one. That of a bundle's source is a token and its number. */
  public static String key(String text) {
    token(
        "an Idempotency-Key", text.length() > 128 ? text.replaceFirst("\\.[0-9]{1,3}$", "") : text);
    return text;
  }

  /** The start of a key that states a position, such as {@code position-41-}, or else nothing. */
  public static String dateOfKey(String key) {
    Matcher date = DATE.matcher(key);
    return date.lookingAt() ? date.group() : "";
  }

  /** Returns a bundle's key or a reader's name, if it is one. */
  public static String token(String what, String text) {
    if (!TOKEN.matcher(text).matches()) {
      throw Failure.badInput(what + " is 1 to 128 letters, digits, '_', '.' and '-'");
    }
    return text;
  }

  /** The end of a text that is too long to keep, which is where paths and ids differ. */
  public static String shorten(String text, int most) {
    return text.codePointCount(0, text.length()) <= most
        ? text
        : "..." + text.substring(text.offsetByCodePoints(text.length(), -most));
  }

  public static void checkBatch(String dataset, @Nullable String source) {
    if (!DATASET.matcher(dataset).matches()) {
      throw Failure.badInput(
          "a data set's name is 1 to 64 ASCII letters, digits, '_', '.' and '-', and starts with a letter or digit");
    }
    checkSource(source);
  }

  /** Refuses a name in which bytes were replaced for not being text, as others then equal it. */
  public static void checkDecoded(@Nullable String name) {
    if (name != null && name.contains("\uFFFD")) {
      throw Failure.badInput("the name '" + name + "' has bytes that are not UTF-8");
    }
  }

  public static void checkSource(@Nullable String source) {
    if (source != null
        && (source.getBytes(StandardCharsets.UTF_8).length > SOURCE_BYTES
            || source.chars().anyMatch(Character::isISOControl))) {
      throw Failure.badInput(
          "a source's name has at most " + SOURCE_BYTES + " bytes and no control characters");
    }
  }
}
