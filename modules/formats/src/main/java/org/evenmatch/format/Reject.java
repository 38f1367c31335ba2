package org.evenmatch.format;

/**
 * A record that could not be read.
 *
 * @param position where the record starts, such as "line 12" or "record 3 at byte 4096"
 */
public record Reject(String file, String position, String cause) {
  public String message() {
    return file + ", " + position + ": " + cause;
  }

  /** The same, if so many more lines, rows or records came before it. */
  Reject shifted(long count) {
    return new Reject(file, shifted(position, count), cause);
  }

  static String shifted(String position, long count) {
    String[] words = position.split(" ", 3);
    words[1] = Long.toString(Long.parseLong(words[1]) + count);
    return String.join(" ", words);
  }
}
