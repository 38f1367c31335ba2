package org.evenmatch.job;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.UTF16;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.codec.language.DoubleMetaphone;
import org.evenmatch.record.Text;

/** Normalizers for any kind of text. Their words are split at Unicode white space. */
final class TextNormalizers {
  private static final Comparator<String> BY_CODE_POINT =
      new UTF16.StringComparator(true, false, UTF16.StringComparator.FOLD_CASE_DEFAULT);

  private TextNormalizers() {}

  static String lower(String text) {
    return UCharacter.foldCase(text, true);
  }

  static String sortWords(String text) {
    return Text.words(text).sorted(BY_CODE_POINT).collect(Collectors.joining(" "));
  }

  static List<String> wordPairs(String text) {
    List<String> words = Text.words(text).toList();
    return IntStream.range(1, words.size())
        .mapToObj(second -> words.get(second - 1) + " " + words.get(second))
        .toList();
  }

  static Normalizer metaphone() {
    DoubleMetaphone codec = new DoubleMetaphone();
    return new NormalizerCache(
        Normalizer.ofTexts(
            text ->
                Stream.of(codec.doubleMetaphone(text, false), codec.doubleMetaphone(text, true))
                    .filter(Objects::nonNull)
                    // The library writes a space for a silent final J.
                    .map(code -> code.replace(" ", ""))
                    .toList()));
  }

  static Normalizer extract(String pattern) {
    Matcher matcher = Pattern.compile(pattern).matcher("");
    int group = Math.min(1, matcher.groupCount());
    return NormalizerCache.ofText(
        text ->
            matcher.reset(text).find() ? Objects.requireNonNullElse(matcher.group(group), "") : "");
  }

  /** Takes each word followed by its replacement. A replacement is not replaced again. */
  static Normalizer replace(List<String> pairs) {
    Map<String, String> replacements = new HashMap<>();
    for (int i = 0; i < pairs.size(); i += 2) {
      replacements.put(pairs.get(i), pairs.get(i + 1));
    }
    return NormalizerCache.ofText(
        text ->
            Text.words(text)
                .map(word -> replacements.getOrDefault(word, word))
                .filter(word -> !word.isEmpty())
                .collect(Collectors.joining(" ")));
  }
}
