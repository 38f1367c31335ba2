package org.evenmatch.format.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.format.Format;

/**
 * The name of a zip's entry. Windows programs may write backslashes between folders. But in a code
 * page such as Shift JIS, which a zip does not state, the same byte also ends some letters.
 *
 * @param path with slashes between its folders
 * @param unclear whether one reading hides the file and the other does not
 */
record ZipName(String path, boolean unclear) {
  private static final Pattern BEFORE_DOT = Pattern.compile("(?<=\\P{ASCII})\\\\(?=\\.)");
  private static final Pattern EXTENSION = Pattern.compile("\\.\\p{Alnum}+");

  /** Takes the name as UTF-8, with U+FFFD for other bytes. */
  static ZipName of(String text) {
    if (text.contains("/")) {
      return new ZipName(text, false);
    }
    String path = text.replace('\\', '/');
    Matcher doubtful = BEFORE_DOT.matcher(text);
    if (!text.contains("\uFFFD") || !doubtful.find()) {
      return new ZipName(path, false);
    }
    String rest = text.substring(doubtful.end());
    // An extension alone names no file, so the byte before it ends a letter.
    return EXTENSION.matcher(Format.unpackedName(rest)).matches()
        ? new ZipName(path.substring(0, doubtful.start()) + "\uFFFD" + rest, false)
        : new ZipName(path, true);
  }
}
