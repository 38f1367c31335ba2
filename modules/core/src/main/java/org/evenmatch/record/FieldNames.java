package org.evenmatch.record;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** One spelling for each field, so that the headers "Pub Year " and "pub_year" mean the same. */
public final class FieldNames {
  /** Among the fields that a reader of stored records is asked for, it names the originals. */
  public static final String ORIGINAL = " original";

  private static final Pattern SPACES = Pattern.compile("\\p{IsWhite_Space}+");

  private FieldNames() {}

  /** Whether the name is for something that is stored beside the fields. No field can have it. */
  public static boolean isReserved(String name) {
    return name.startsWith(" ");
  }

  /** The name trimmed, in lower case and NFC, with an underscore for each run of white space. */
  public static String canonical(String name) {
    String lower = Text.strip(name).toLowerCase(Locale.ROOT);
    return SPACES.matcher(Normalizer.normalize(lower, Normalizer.Form.NFC)).replaceAll("_");
  }
}
