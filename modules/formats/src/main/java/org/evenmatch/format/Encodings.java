package org.evenmatch.format;

import java.nio.charset.Charset;

/** Finds the encoding that an option or a file's declaration names. */
public final class Encodings {
  private Encodings() {}

  /**
   * Takes the names as Windows, Python and iconv mean them. To the JDK, cp932 and its like are
   * IBM's code pages.
   *
   * @throws IllegalArgumentException if the name is unknown
   */
  public static Charset named(String name) {
    Charset charset =
        Charset.forName(
            name.replaceFirst("(?i)^latin-", "latin")
                .replaceFirst("(?i)^(?:cp-?)?(874|932|936|949|950)$", "ms$1"));
    return charset.name().matches("(?i)(x-)?ISO-8859-[0-9]+")
        ? new PrintableIso8859(charset)
        : charset;
  }
}
