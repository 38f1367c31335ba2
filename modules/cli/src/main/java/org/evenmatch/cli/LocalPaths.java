package org.evenmatch.cli;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads the paths on a command line. A URL would pass for a folder with a colon in its name. */
final class LocalPaths implements ITypeConverter<String> {
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*://");

  static Path of(String text) {
    return Path.of(new LocalPaths().convert(text));
  }

  /** Keeps the text, for an option to which a final slash matters. */
  @Override
  public String convert(String text) {
    return requireNoUrl(text, "give a path on this machine, not a URL");
  }

  static String requireNoUrl(String text, String advice) {
    if (URL.matcher(text).lookingAt()) {
      throw new TypeConversionException(advice);
    }
    return text;
  }
}
