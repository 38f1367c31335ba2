package org.evenmatch.format.marc;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.format.Marc8Evidence;
import org.evenmatch.format.Marc8Evidence.Verdict;

/**
 * Tells MARC-8 from Latin-1 and its like, whose accented letters have the bytes of MARC-8's marks.
 * A mark stands before its letter, so "Müller" in MARC-8 looks like "Mèuller" in Latin-1, which no
 * language writes. But "Pérez" in Latin-1 is also "Přez" in MARC-8, and shows nothing.
 *
 * <p>The patterns match at a byte over 0x7F, and are written as those bytes look in Latin-1.
 */
final class Marc8Detector {

  /** Common in MARC-8, and foreign to the spelling of the languages that use Latin-1. */
  private static final Pattern ONLY_MARC8 =
      anyOf(
          // Acute, diaeresis and macron on a vowel; a mark on the capital that starts a word.
          "(?!âill)[âè](?i:[aeiouy])|å(?i:[aiouy])|(?<![A-Za-zÀ-þ])[á-æèéêðòö][A-Z](?![A-ZÀ-Þ])",
          // Grave and circumflex, except as in Sáenz, náutica, Guimarães, São and cãibra.
          "á(?i:a|e(?!n?z)|[ou](?![a-zà-þ]))|ã(?i:[au]|i(?=[ac-z])|[eo](?=[a-rt-y]))",
          // Acute and caron on consonants, in Slavic names.
          "(?<=[ao])â[cnsz]|(?<=i)[âé]c(?![a-zà-þ])|ânsk|éck",
          // Tilde and breve, except as in Länder and Linnæus.
          "(?i:(?<=[aeiou])än[aeiouj]|äao|äoe|äa(?![a-zà-þ])|(?<=[aeiouy])æ[gi])",
          // Dots, rings, double acute, cedilla, ogonek and comma, except as in Corrêa and España.
          "(?i:ç[nz]|òh|êu|êa(?=[a-rt-z])|(?<=\\b[ps])êa|î[ou]|ð[ct]|÷[st]|ùh)",
          "(?i:(?<=[b-dfhj-np-tv-z])ñ[ae])",
          // The halves of a ligature or a double tilde.
          "ë[A-Za-z]ì|ú[A-Za-z]û",
          // Ł, Ø, Đ, Æ and Œ; ł, ø, đ, æ, œ, ı, ơ and ư.
          "¡(?=[a-zà-þ])(?![^!]{0,200}!)|[¢£¥¦²³](?=[a-zà-þ])|(?<=[a-z]{3})²|(?<=[A-Za-z])[±µ¶¸¼½]",
          "[±¶¸][a-zà-þ]",
          // Soft sign, alif and ayn.
          "(?<=[A-Za-z])§|®[A-Za-zà-þ]|(?<![0-9Nn])°[A-Za-zà-þ]",
          // Copyright and phonogram, pound, euro, degree, litre, flat, sharp, ß, ¿ and ¡.
          "[ÂÃ¹È] ?[0-9]|(?<=[0-9])À|(?<=[0-9] )Á[.,]|(?<=\\b[A-G])[©Ä](?![A-Za-z])|(?<=[a-z])Ç|[ÅÆ][A-Z][a-z]");

  /** Common in Latin-1. In MARC-8 it would be a mark on nothing, or on a letter that has none. */
  private static final Pattern ONLY_LATIN =
      anyOf(
          "(?<=[A-Za-z])[à-êí-óö-øú](?![A-Za-z¡-þ&])|(?<= )[àèéåí] ",
          "[àèî][b-df-hj-np-tvz]|[áãåæ][bdfklpqtv]|[áãå][cms]|[áæ][rz]|â[bdfpqtv]|ä[b-df-hk-mp-tz]",
          "é[bfmpqvx]|ê[b-df-hl-np-tv]|ç[aouã]|ño|(?<=[aeou])ña|í[a-fh-su-z]|ó[a-gi-su-z]|ú[a-z](?!û)",
          "(?<=[B-DF-HJ-NP-TV-Zb-df-hj-np-tv-z])(?<![à-þ].)(ö[a-z]|(?<![jn])än|ø[a-z]|ô[mnpt])",
          // Capitals and signs that would be degrees, litres, sharps and flats.
          "[ÀÁÂÃÄÈ][a-z]|\\bÇ[a-z]|© ?[0-9]|[É-ßüýÿ]");

  /** Of those, what no word of Latin-1 has: ©, ℗ or £ before a number, and a mark on a capital. */
  private static final Pattern NO_WORD = anyOf("(?<![A-Za-zÀ-þ])([ÂÃ¹][0-9]|[à-þ][A-Z])");

  /** In Latin-2: ą or ń before a vowel or a mark, and ą after a, o or y or at a word's start. */
  private static final Pattern NOT_POLISH =
      anyOf("±[aeiouyâñ]|ñ[ae]", "(?<=[aoy])±|(?<![A-Za-z¡-þ])[±¡]");

  /** By MARC's language codes, the bytes that Latin-2 has for their special letters. */
  private static final Map<String, String> LATIN2_BYTES = new HashMap<>();

  static {
    addLetters("áäčďéěíĺľňóôŕřšťúůýž", "cze", "slo");
    addLetters("ąćęłńóśźż", "pol");
    addLetters("čćđšž", "bos", "hrv", "scc", "scr", "slv", "srp");
    addLetters("áéíóöőúüű", "hun");
    addLetters("ăâîşţ", "mol", "rum");
  }

  /** The bytes that prove nothing, as the record's language may be spelled with them. */
  private final String ownLetters;

  private long spellings;
  private int only;
  private int against;
  private boolean hasSigns;

  /** Starts a record in a language, which is "" if it is unknown. */
  Marc8Detector(String language) {
    ownLetters = LATIN2_BYTES.getOrDefault(language, "");
  }

  /** Adds a field, given as its bytes in Latin-1. */
  void add(String field) {
    Matcher onlyMarc8 = ONLY_MARC8.matcher(field).useTransparentBounds(true);
    Matcher onlyLatin = ONLY_LATIN.matcher(field).useTransparentBounds(true);
    Matcher notPolish = NOT_POLISH.matcher(field).useTransparentBounds(true);
    for (int i = 0; i < field.length(); i++) {
      if (field.charAt(i) <= 0x7F) {
        continue;
      }
      if (onlyMarc8.region(i, field.length()).lookingAt()) {
        boolean own =
            ownLetters.indexOf(field.charAt(i)) >= 0
                && !notPolish.region(i, field.length()).lookingAt();
        only += own ? 0 : 1;
        spellings |= own ? 0 : spelling(field, i);
        hasSigns = true;
      } else if (onlyLatin.region(i, field.length()).lookingAt()) {
        against++;
      }
    }
  }

  /** The signs of MARC-8 so far, for {@link Marc8Evidence#admits}. */
  long spellings() {
    return spellings;
  }

  private static long spelling(String field, int at) {
    return NO_WORD.matcher(field).useTransparentBounds(true).region(at, field.length()).lookingAt()
        ? Marc8Evidence.CERTAIN
        : 1L << HashCommon.mix(field.substring(at, Math.min(at + 2, field.length())).hashCode());
  }

  Verdict verdict() {
    if (only > 2 * against) {
      return Verdict.MARC8;
    }
    if (hasSigns || against == 0) {
      return Verdict.UNCLEAR;
    }
    return against == 1 ? Verdict.UNLIKELY : Verdict.OTHER;
  }

  private static void addLetters(String letters, String... languages) {
    byte[] bytes =
        (letters + letters.toUpperCase(Locale.ROOT)).getBytes(Charset.forName("ISO-8859-2"));
    for (String language : languages) {
      LATIN2_BYTES.put(language, new String(bytes, StandardCharsets.ISO_8859_1));
    }
  }

  private static Pattern anyOf(String... patterns) {
    return Pattern.compile(String.join("|", patterns));
  }
}
